/* Prints what a native run gives too, if its standard input and output are pipes. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

#define SHOW(call) (errno = 0, result = (long)(call), printf("%s: %ld, errno %d\n", #call, result, errno))

static void *tell_clock(void *clock) {
    pthread_getcpuclockid(pthread_self(), clock);
    return NULL;
}

int main(void) {
    long result;
    char bytes[100];
    int again = open("/dev/stdin", O_RDONLY | O_CLOEXEC), null = open("/dev/null", O_RDONLY | O_CLOEXEC);
    SHOW(fcntl(again, F_GETFD));
    SHOW(fcntl(null, F_GETFD));
    SHOW(fcntl(dup(null), F_GETFD));
    SHOW(fcntl(fcntl(0, F_DUPFD_CLOEXEC, 0), F_GETFD));
    SHOW(fcntl(dup2(0, null), F_GETFD));
    SHOW(fcntl(dup3(0, null, O_CLOEXEC), F_GETFD));
    SHOW((fcntl(null, F_SETFD, 0), fcntl(null, F_GETFD)));

    struct stat about;
    SHOW((fstat(0, &about), S_ISFIFO(about.st_mode) && about.st_size == 0));
    SHOW((stat("/dev/stdin", &about), S_ISFIFO(about.st_mode)));
    SHOW(lseek(0, 0, SEEK_END));
    SHOW(pread(0, bytes, 1, 0));
    SHOW(pwrite(1, "x", 1, 0));
    SHOW(mmap(NULL, 1, PROT_READ, MAP_PRIVATE, 0, 0) == MAP_FAILED);
    SHOW(read(0, bytes, sizeof bytes));

    pthread_t thread;
    clockid_t clock;
    struct timespec time;
    pthread_create(&thread, NULL, tell_clock, &clock);
    pthread_join(thread, NULL);
    /* Linux wakes the joiner a moment before it forgets the thread. */
    for (int tries = 0; tries < 500 && clock_gettime(clock, &time) == 0; tries++) usleep(10000);
    SHOW(clock_gettime(clock, &time));
}
