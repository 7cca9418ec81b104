/* Preloaded, this holds up other threads' connections until the process has begun to exit, and then lets them go on for a while. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

static _Atomic int is_exiting;

int connect(int socket, const struct sockaddr *address, socklen_t len) {
    if (gettid() != getpid()) {
        close(creat(getenv("HELD_UP"), 0600));
        while (!is_exiting) usleep(1000);
    }
    return syscall(SYS_connect, socket, address, len);
}

__attribute__((destructor)) static void linger(void) {
    is_exiting = 1;
    sleep(2);
}
