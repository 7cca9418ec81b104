/* Rewrites 64 MiB and sleeps for 50 ms, again and again for SECONDS, and prints the part of that time for which no round took over half a second. */
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

#define BYTES (64 << 20)

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_REALTIME, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

int main(int argc, char **argv) {
    volatile char *heap = malloc(BYTES);
    for (long at = 0; at < BYTES; at += 4096) heap[at] = 1;
    puts("ready"), fflush(stdout);
    double last = now(), start = 0, ran = 0;
    /* The count begins with its first move. */
    while (!start || last < start + atof(argv[1])) {
        for (long at = 0; at < BYTES; at += 4096) heap[at]++;
        usleep(50000);
        double began = last, took = (last = now()) - began;
        if (took > 0.5 && !start) start = began;
        if (took <= 0.5 && start) ran += took;
    }
    printf("%.3f\n", ran / (last - start));
}
