/* Preloaded into a controller. While the file named by SICK_DISK exists, syncs of files' data fail, as on a thin volume that has run out. Writes still reach the cache. */
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int fails(int descriptor) {
    struct stat about;
    return !access(getenv("SICK_DISK"), F_OK) && !fstat(descriptor, &about) && S_ISREG(about.st_mode) && (errno = EIO);
}

int fsync(int to) { return fails(to) ? -1 : syscall(SYS_fsync, to); }
int fdatasync(int to) { return fails(to) ? -1 : syscall(SYS_fdatasync, to); }
