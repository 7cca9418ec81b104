/* hold KIB: fills a heap, closes its output to say so, and waits for SIGUSR1. Its status is 0 if the heap is then unchanged. */

#include <signal.h>
#include <stdint.h>
#include <stdlib.h>
#include <unistd.h>

static uint64_t mix(uint64_t word) { return (word ^ word >> 29) * 0xbf58476d1ce4e5b9 + 1; }

int main(int argc, char **argv) {
    uint64_t words = atol(argv[1]) * 128, seed = getpid(), state = seed;
    volatile uint64_t *heap = malloc(words * sizeof *heap);
    for (uint64_t at = 0; at < words; at++) heap[at] = state = mix(state);
    sigset_t wanted;
    sigemptyset(&wanted);
    sigaddset(&wanted, SIGUSR1);
    sigprocmask(SIG_BLOCK, &wanted, NULL);
    setsid(); /* CRIU saves whole sessions. */
    close(STDOUT_FILENO);
    while (sigwaitinfo(&wanted, NULL) != SIGUSR1) {}
    for (uint64_t at = 0; at < words; at++)
        if (heap[at] != (seed = mix(seed))) return 1;
    return 0;
}
