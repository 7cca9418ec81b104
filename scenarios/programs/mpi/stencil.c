/* A solver in lockstep that runs until a deadline, and checks its own memory and halos.
 *
 * In each step a rank rewrites all of its heap, swaps halos, reads the clock and reduces. The first
 * rank has --skew times the heap of the last, and the others lie between. --pattern and --step-ms
 * only describe it to the harness. With --native, one rank times a few steps with no cluster. */
#include <math.h>
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tidewater.h>
#include <time.h>

enum { PAGE_WORDS = 512, NATIVE_STEPS = 10 };

static double option(int argc, char **argv, const char *flag) {
    for (int i = 1; i < argc; i++)
        if (!strcmp(argv[i], flag)) return i + 1 < argc ? atof(argv[i + 1]) : 1;
    return 0;
}

static double seconds(clockid_t clock) {
    struct timespec time;
    clock_gettime(clock, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

static uint64_t mix(uint64_t word) {
    word = (word ^ word >> 30) * 0xbf58476d1ce4e5b9;
    return word ^ word >> 27;
}

static uint64_t key(uint64_t seed, int rank, long step) { return mix(mix(mix(seed) + rank) + step); }

int main(int argc, char **argv) {
    int rank, size, is_native = option(argc, argv, "--native");
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    uint64_t seed = option(argc, argv, "--seed");
    double deadline = option(argc, argv, "--until") + option(argc, argv, "--plus");
    double ratio = pow(option(argc, argv, "--skew"), -1.0 / (size > 1 ? size - 1 : 1)), parts = 0;
    for (int other = 0; other < size; other++) parts += pow(ratio, other);
    long words = option(argc, argv, "--mean-kib") * 128 * size * pow(ratio, rank) / parts;
    long halo = option(argc, argv, "--message-kib") * 128;
    int next = (rank + 1) % size, previous = (rank + size - 1) % size;

    uint64_t *cell = malloc(8 * words), *edge = malloc(8 * halo), first = key(seed, rank, 0);
    if (!cell || !edge || halo > words) return 1;
    for (long i = 0; i < words; i++) cell[i] = mix(first + i);
    double began = is_native ? seconds(CLOCK_THREAD_CPUTIME_ID) : 0;
    /* Summed over the ranks: words that were wrong, ranks past the deadline, and pages rewritten. */
    uint64_t mine[3] = {0}, all[3] = {0};
    for (long step = 1; !all[1]; step++) {
        uint64_t old = key(seed, rank, step - 1), new = key(seed, rank, step);
        for (long i = 0; i < words; i++) {
            mine[0] += cell[i] != mix(old + i);
            cell[i] = mix(new + i);
        }
        tw_progress(words / PAGE_WORDS);
        MPI_Sendrecv(cell, halo, MPI_UINT64_T, next, 0, edge, halo, MPI_UINT64_T, previous, 0,
                     MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        uint64_t theirs = key(seed, previous, step);
        for (long i = 0; i < halo; i++) mine[0] += edge[i] != mix(theirs + i);
        mine[1] = is_native ? step == NATIVE_STEPS : seconds(CLOCK_REALTIME) >= deadline;
        mine[2] += words / PAGE_WORDS;
        MPI_Allreduce(mine, all, 3, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
    }
    if (!rank) printf("answer %s\nwork %lu\n", all[0] ? "damaged" : "intact", all[2]);
    if (is_native) printf("work_cpu_s %f\n", seconds(CLOCK_THREAD_CPUTIME_ID) - began);
    return MPI_Finalize();
}
