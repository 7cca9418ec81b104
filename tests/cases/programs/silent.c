/* Prints one fact, which a native run gives too. */
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <sys/select.h>
#include <time.h>
#include <unistd.h>

static double cpu_seconds(void) {
    struct timespec time;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return time.tv_sec + time.tv_nsec * 1e-9;
}

static void *work(void *unused) {
    for (double start = cpu_seconds(); cpu_seconds() < start + 0.3;)
        for (volatile int step = 0; step < 1000000; step++) {}
    return unused;
}

int main(int argc, char **argv) {
    int fact;
    if (!strcmp(argv[1], "time-left")) {
        struct timeval left = {0, 20000};
        select(0, NULL, NULL, NULL, &left);
        fact = left.tv_usec;
    } else if (!strcmp(argv[1], "peak-memory")) {
        char *volatile block = malloc(200 << 20);
        for (int at = 0; at < 200 << 20; at += 4096) block[at] = 1;
        free(block);
        struct rusage usage;
        getrusage(RUSAGE_SELF, &usage);
        fact = usage.ru_maxrss > 100 << 10;
    } else if (!strcmp(argv[1], "own-cpu-time")) {
        pthread_t other;
        double start = cpu_seconds();
        pthread_create(&other, NULL, work, NULL);
        pthread_join(other, NULL);
        fact = cpu_seconds() < start + 0.2;
    } else if (!strcmp(argv[1], "time-zone")) {
        setenv("TZ", "Asia/Tokyo", 1);
        fact = localtime(&(time_t){0})->tm_hour;
    } else {
        fact = open("/dev/fd/1", O_WRONLY) >= 0;
    }
    printf("%d\n", fact);
}
