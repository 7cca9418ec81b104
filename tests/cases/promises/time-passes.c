/* Preloaded into a controller, this adds to its clocks the seconds in the file that SECONDS_AHEAD names:
 * first to the clock that counts time asleep, and then to the wall clock. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>

static int (*real)(clockid_t, struct timespec *);
static volatile long *ahead;

__attribute__((constructor)) static void start(void) {
    real = dlsym(RTLD_NEXT, "clock_gettime");
    ahead = mmap(NULL, 2 * sizeof(long), PROT_READ, MAP_SHARED, open(getenv("SECONDS_AHEAD"), O_RDONLY), 0);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = real(clock, time);
    if (clock == CLOCK_BOOTTIME) time->tv_sec += ahead[0];
    if (clock == CLOCK_REALTIME) time->tv_sec += ahead[1];
    return result;
}
