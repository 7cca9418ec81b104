/* Preloaded into a node. While the file named by FAILING_READS exists, reads of its checkpoints fail with EIO: all of them if that
 * file is empty, and otherwise those of one page, the first that is asked for. The file NAME.written is made at a write after that. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static _Atomic off64_t bad = -1;

static int is_heap(int descriptor) {
    char link[64], path[4096];
    sprintf(link, "/proc/self/fd/%d", descriptor);
    ssize_t len = readlink(link, path, sizeof path);
    return len >= 12 && !memcmp(path + len - 12, "/chains/heap", 12);
}

ssize_t pread64(int from, void *bytes, size_t len, off64_t at) {
    struct stat flag;
    if (getenv("FAILING_READS") && !stat(getenv("FAILING_READS"), &flag) && is_heap(from)) {
        if (flag.st_size && bad < 0) bad = at;
        if (!flag.st_size || (at <= bad && bad < at + (off64_t)len)) return errno = EIO, -1;
    }
    return syscall(SYS_pread64, from, bytes, len, at);
}

ssize_t pwrite64(int to, const void *bytes, size_t len, off64_t at) {
    if (bad >= 0 && is_heap(to)) {
        char name[4096];
        snprintf(name, sizeof name, "%s.written", getenv("FAILING_READS"));
        close(creat(name, 0600));
        /* A disk replaces a bad sector that is written to. */
        if (at <= bad && bad < at + (off64_t)len) unlink(getenv("FAILING_READS"));
    }
    return syscall(SYS_pwrite64, to, bytes, len, at);
}
