/* Preloaded into a controller. While the file that HOLD names exists, each reader of jobs' output waits, and its writer does not. Nothing fails. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pread64(int descriptor, void *bytes, size_t count, off64_t offset) {
    char link[64], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/output/") && (fcntl(descriptor, F_GETFL) & O_ACCMODE) == O_RDONLY)
        while (!access(getenv("HOLD"), F_OK)) usleep(20000);
    return syscall(SYS_pread64, descriptor, bytes, count, offset);
}
