/* A library that makes one process's wall clock jump, and its workers' too, as if their machine's had.
 *
 * Preload it, and name a file of eight bytes in CLOCK_JUMP_FILE. They hold the seconds to add, as a
 * signed integer, and may be overwritten at any time. */

#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <spawn.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

static volatile int64_t *seconds;
static int (*real_clock)(clockid_t, struct timespec *);
static char preload[4096], file[4096];

/* The file is mapped now, since a worker may open nothing later. */
__attribute__((constructor)) static void start(void) {
    real_clock = dlsym(RTLD_NEXT, "clock_gettime");
    snprintf(preload, sizeof preload, "LD_PRELOAD=%s", getenv("LD_PRELOAD"));
    snprintf(file, sizeof file, "CLOCK_JUMP_FILE=%s", getenv("CLOCK_JUMP_FILE"));
    int descriptor = open(getenv("CLOCK_JUMP_FILE"), O_RDONLY);
    seconds = mmap(NULL, sizeof *seconds, PROT_READ, MAP_SHARED, descriptor, 0);
    if (seconds == MAP_FAILED) abort();
    close(descriptor);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = real_clock(clock, time);
    if (result == 0 && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE))
        time->tv_sec += *seconds;
    return result;
}

/* A node starts its workers with an empty environment. */
int posix_spawnp(pid_t *pid, const char *path, const posix_spawn_file_actions_t *actions,
                 const posix_spawnattr_t *attributes, char *const argv[], char *const environment[]) {
    char *longer[256] = {preload, file};
    for (int at = 0; at < 253 && environment[at]; at++) longer[at + 2] = environment[at];
    __typeof__(posix_spawnp) *real = dlsym(RTLD_NEXT, "posix_spawnp");
    return real(pid, path, actions, attributes, argv, longer);
}
