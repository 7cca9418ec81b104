/* uneven AT SEED STEPS: ranks in lockstep whose work has a heavy tail, from the Unix time AT.
 *
 * A rank's work in each step is from one unit to ten, by a bounded Pareto law of shape 1.2. It then
 * passes a halo round the ring, and reduces. */

#include <math.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

enum { HEAP_WORDS = 1 << 16, UNIT_WORDS = 1 << 20, HALO_WORDS = 1024, RANKS_TO_A_CPU = 4 };

static double units(unsigned long seed, int rank) {
    unsigned long bits = seed * 1000003 + rank;
    for (int round = 0; round < 3; round++) bits = (bits ^ bits >> 31) * 0xbf58476d1ce4e5b9UL + 1;
    return pow(1 - (bits >> 11) * 0x1p-53 * (1 - pow(10, -1.2)), -1 / 1.2);
}

/* How much sooner a perfect balance would finish than four ranks in a row on each CPU. */
static double best_gain(unsigned long seed, int size) {
    double all = 0, busiest = 0, heaviest = 0, cpu = 0;
    for (int rank = 0; rank < size; rank++) {
        cpu = (rank % RANKS_TO_A_CPU ? cpu : 0) + units(seed, rank), all += units(seed, rank);
        busiest = fmax(busiest, cpu), heaviest = fmax(heaviest, units(seed, rank));
    }
    return busiest / fmax(heaviest, all * RANKS_TO_A_CPU / size);
}

int main(int argc, char **argv) {
    int rank, size;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    double at = atof(argv[1]);
    long seed = atol(argv[2]), steps = atol(argv[3]), work = UNIT_WORDS * units(seed, rank);
    unsigned long *cell = calloc(HEAP_WORDS, 8), *edge = calloc(HALO_WORDS, 8), sum = 0;
    clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &(struct timespec){at, 1e9 * (at - (long)at)}, NULL);
    MPI_Barrier(MPI_COMM_WORLD);

    double began = MPI_Wtime();
    for (long step = 0; step < steps; step++) {
        unsigned long carry = sum + rank + edge[step % HALO_WORDS];
        for (long i = 0; i < work; i++)
            cell[i % HEAP_WORDS] = carry = (carry ^ cell[i % HEAP_WORDS]) * 0x9e3779b97f4a7c15UL + i;
        MPI_Sendrecv(cell, HALO_WORDS, MPI_UNSIGNED_LONG, (rank + 1) % size, 0, edge, HALO_WORDS, MPI_UNSIGNED_LONG,
                     (rank + size - 1) % size, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        MPI_Allreduce(&carry, &sum, 1, MPI_UNSIGNED_LONG, MPI_BXOR, MPI_COMM_WORLD);
    }
    double step_us = 1e6 * (MPI_Wtime() - began) / steps;
    if (!rank) printf("answer %lx\nstep_us %.1f\nbest_gain %.2f\n", sum, step_us, best_gain(seed, size));
    return MPI_Finalize();
}
