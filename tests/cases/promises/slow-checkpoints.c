/* Preloaded into a node. While the file that HOLD names exists, its disk takes 1 MB of checkpoints a second. */
#define _GNU_SOURCE
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static pthread_mutex_t disk = PTHREAD_MUTEX_INITIALIZER;

ssize_t pwrite64(int to, const void *bytes, size_t len, off64_t at) {
    char link[32], path[512] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", to);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "chains/heap") && !access(getenv("HOLD"), F_OK))
        pthread_mutex_lock(&disk), usleep(len), pthread_mutex_unlock(&disk);
    return syscall(SYS_pwrite64, to, bytes, len, at);
}
