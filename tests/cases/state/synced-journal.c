/* Preloaded into a node. After each sync of its journal, the file that SYNCED names has what a power cut would leave of that. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/sendfile.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int file) {
    char link[32], path[512] = "", draft[512];
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "chains/journal")) {
        snprintf(draft, sizeof draft, "%s.new", getenv("SYNCED"));
        int from = open(path, O_RDONLY), to = creat(draft, 0600);
        while (sendfile(to, from, NULL, 1 << 30) > 0) continue;
        close(from), close(to), rename(draft, getenv("SYNCED"));
    }
    return syscall(SYS_fdatasync, file);
}
