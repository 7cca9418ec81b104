/* Preloaded into a member. Its disk refuses writes to paths that have HELD in them, for as long as the file that HOLD names exists. */
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pwrite64(int to, const void *bytes, size_t len, off64_t at) {
    char link[32], path[512] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", to);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, getenv("HELD")) && !access(getenv("HOLD"), F_OK)) return errno = ENOSPC, -1;
    return syscall(SYS_pwrite64, to, bytes, len, at);
}
