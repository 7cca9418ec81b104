/* toil MIB UNTIL: works over a heap until that Unix time, rewriting a tenth of it. Only then does
 * it print how much it did, so a copy that is killed has done nothing. */

#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

enum { UNIT_WORDS = 1 << 17 };

static uint64_t mix(uint64_t word) { return (word ^ word >> 29) * 0xbf58476d1ce4e5b9 + 1; }

static double seconds(clockid_t clock) {
    struct timespec time;
    clock_gettime(clock, &time);
    return time.tv_sec + time.tv_nsec * 1e-9;
}

int main(int argc, char **argv) {
    uint64_t units = atoi(argv[1]), state = seconds(CLOCK_REALTIME) * 1e6, done = 0;
    uint64_t(*heap)[UNIT_WORDS] = malloc(units * sizeof *heap);
    for (uint64_t unit = 0; unit < units; unit++)
        for (int at = 0; at < UNIT_WORDS; at++) heap[unit][at] = state = mix(state);
    double began = seconds(CLOCK_PROCESS_CPUTIME_ID);
    for (; seconds(CLOCK_REALTIME) < atof(argv[2]); done++) {
        uint64_t *words = heap[done % units];
        for (int at = 0; at < UNIT_WORDS; at++) state = mix(mix(mix(mix(state + words[at]))));
        if (done % units % 10 == 0)
            for (int at = 0; at < UNIT_WORDS; at++) words[at] ^= state;
    }
    printf("work %lu\nwork_cpu_s %f\nstate %lx\n", done, seconds(CLOCK_PROCESS_CPUTIME_ID) - began, state);
}
