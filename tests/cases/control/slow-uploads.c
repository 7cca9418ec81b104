/* Preloaded into a controller, makes it read its stored uploads at 2 MB/s, so that a small one stands for one of many gigabytes. */
#define _GNU_SOURCE
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t read(int fd, void *buffer, size_t len) {
    char link[64], path[4096] = "";
    ssize_t got = syscall(SYS_read, fd, buffer, len);
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (got > 4096 && readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/blobs/")) usleep(got / 2);
    return got;
}
