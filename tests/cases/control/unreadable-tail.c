/* Preloaded into a controller. Each file in the folder BAD_PAGES is named for the inode and the number of a page that gives EIO.
   As with the kernel's cache, a write to a part of such a page fails too. It is cured by writing all of it, or by cutting it off. */
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { PAGE = 4096 };

static int fails(int descriptor, off64_t from, off64_t to, int cures) {
    struct stat about;
    char note[4096];
    if (fstat(descriptor, &about)) return 0;
    for (off64_t page = from / PAGE; from < to && page * PAGE < to && page * PAGE < about.st_size; page++) {
        snprintf(note, sizeof note, "%s/%lu-%ld", getenv("BAD_PAGES"), about.st_ino, page);
        if (cures && from <= page * PAGE && (page + 1) * PAGE <= to) unlink(note);
        if (!access(note, F_OK)) return errno = EIO;
    }
    return 0;
}

ssize_t pread64(int from, void *bytes, size_t len, off64_t at) { return fails(from, at, at + len, 0) ? -1 : syscall(SYS_pread64, from, bytes, len, at); }
ssize_t pwrite64(int to, const void *bytes, size_t len, off64_t at) { return fails(to, at, at + len, 1) ? -1 : syscall(SYS_pwrite64, to, bytes, len, at); }
int ftruncate64(int file, off64_t len) { return fails(file, len, 1L << 40, 1) ? -1 : syscall(SYS_ftruncate, file, len); }
