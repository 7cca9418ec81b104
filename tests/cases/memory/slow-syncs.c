/* Preloaded into a member, makes each of its syncs take 100 ms, as on a busy disk. */
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int fd) { return usleep(100000), syscall(SYS_fsync, fd); }
int fdatasync(int fd) { return usleep(100000), syscall(SYS_fdatasync, fd); }
