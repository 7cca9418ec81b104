/* Preloaded into a controller. Reads of one file fail with EIO, until it is replaced or written to. The link named by BAD_SECTOR has its inode and time. */
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_bad(int descriptor) {
    struct stat about;
    char note[64] = "";
    unsigned long inode, seconds, nanoseconds;
    if (fstat(descriptor, &about) || !S_ISREG(about.st_mode) || readlink(getenv("BAD_SECTOR"), note, sizeof note - 1) < 0) return 0;
    return sscanf(note, "%lu %lu %lu", &inode, &seconds, &nanoseconds) == 3 && inode == about.st_ino
        && seconds == about.st_mtim.tv_sec && nanoseconds == about.st_mtim.tv_nsec && (errno = EIO);
}

ssize_t read(int from, void *bytes, size_t len) { return is_bad(from) ? -1 : syscall(SYS_read, from, bytes, len); }
ssize_t pread64(int from, void *bytes, size_t len, off64_t at) { return is_bad(from) ? -1 : syscall(SYS_pread64, from, bytes, len, at); }
