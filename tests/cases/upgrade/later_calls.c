/* Prints the answers to calls that came with 0.2.0, before the barrier and after it. A job keeps its release's answers, right or wrong. */
#define _GNU_SOURCE
#include "barrier.h"
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <tidewater.h>

#define SHOW(call) do { errno = 0; long answer = (call); printf("%s %d %s = %ld, %d\n", round, __LINE__, #call, answer, errno); } while (0)

static int pair[2], ends[2], file;
static char *view, fixed[4096] __attribute__((aligned(4096)));
static DIR *folder;

static void ask(const char *round) {
    char bytes[64];
    int count = 0;
    struct stat about;
    SHOW(write(pair[0], "tide", 4));
    SHOW((ioctl(pair[1], FIONREAD, &count), count));
    SHOW(recv(pair[1], bytes, 2, MSG_DONTWAIT));
    SHOW(write(ends[1], "water", 5));
    SHOW(read(ends[0], bytes, 2));
    SHOW(poll(&(struct pollfd){1, POLLIN}, 1, 0));
    SHOW(epoll_ctl(epoll_create1(0), EPOLL_CTL_ADD, 1, &(struct epoll_event){EPOLLIN}));
    char *second = mmap(0, 4096, PROT_READ, MAP_SHARED, file, 0);
    SHOW((++view[0], second == MAP_FAILED ? -1 : second[0]));
    SHOW((pread(file, bytes, 1, 0), bytes[0]));
    SHOW(mprotect(fixed, sizeof fixed, PROT_READ));
    SHOW(mkdir(round, 0700));
    SHOW(symlink(round, "link"));
    SHOW(rename("link/", "moved"));
    SHOW(stat("/proc/self", &about));
    SHOW(prctl(PR_GET_NAME, bytes));
    SHOW(readdir(folder) != 0);
    fflush(stdout);
    if (!fork()) _exit(view[0]);
    SHOW((wait(&count), count));
}

int main(int argc, char **argv) {
    file = open("mapped", O_CREAT | O_RDWR, 0644), folder = opendir(".");
    if (ftruncate(file, 8192) || pipe(ends) || socketpair(AF_UNIX, SOCK_STREAM, 0, pair)) return 1;
    view = mmap(0, 8192, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    ask("first");
    if (argc > 1) tw_checkpoint();
    ask("second");
    barrier();
    ask("third");
    for (struct dirent *entry; (entry = readdir(folder));) puts(entry->d_name);
}
