// faults segv|exit: one OS thread prints 64 MiB in one call. A second then dies of a fault, or calls _exit(3).
// Only once `main` has computed for another 100 ms does it make a file and return 0. On Linux neither happens.
#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

static char text[64 << 20];
static volatile int is_printing, is_dying;
static int *volatile nowhere;

static void *print(void *unused) {
    is_printing = 1;
    if (write(1, text, sizeof text) < 0) abort();
    return unused;
}

static void *die(void *how) {
    int faults = !strcmp(how, "segv");
    while (!is_printing) usleep(1000);
    usleep(10000);
    is_dying = 1;
    if (faults) *nowhere = 1;
    _exit(3);
}

// On a busy host this slows down, as the thread that is dying does.
static long own_cpu_ms(void) {
    struct timespec time;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return time.tv_sec * 1000 + time.tv_nsec / 1000000;
}

int main(int count, char **words) {
    pthread_t thread;
    memset(text, '\n', sizeof text);
    pthread_create(&thread, NULL, die, words[1]);
    pthread_create(&thread, NULL, print, NULL);
    while (!is_dying) usleep(1000);
    for (long until = own_cpu_ms() + 100; own_cpu_ms() < until;)
        for (volatile int i = 0; i < 1000000; i++) {}
    return write(creat("result", 0644), "42\n", 3) != 3;
}
