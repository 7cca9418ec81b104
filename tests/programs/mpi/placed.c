/* placed ROUNDS: repeats the collectives that suit themselves to where the ranks are, and digests their
 * results. The sums are of numbers of very different sizes, so any change of brackets shows. */

#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

enum { LONG_WORDS = 9000, MOST_RANKS = 16 };

static unsigned long digest;

static void take(const void *words, int count) {
    for (int at = 0; at < count; at++) digest = (digest ^ ((unsigned long *)words)[at]) * 0x9e3779b97f4a7c15UL + 1;
}

int main(int argc, char **argv) {
    static double mine[LONG_WORDS], all[MOST_RANKS * LONG_WORDS];
    int rank, size;
    MPI_Comm backwards;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    MPI_Comm_split(MPI_COMM_WORLD, 0, -rank, &backwards);
    for (int round = 0; round < atoi(argv[1]); round++) {
        MPI_Comm comm = round % 3 ? MPI_COMM_WORLD : backwards;
        int words = round % 16 ? 3 : LONG_WORDS;
        for (int at = 0; at < words; at++) mine[at] = 1.0 / (1 + (digest >> (rank * 7 + at) % 64));
        MPI_Allreduce(mine, all, words, MPI_DOUBLE, MPI_SUM, comm), take(all, words);
        MPI_Allgather(mine, words, MPI_DOUBLE, all, words, MPI_DOUBLE, comm), take(all, size * words);
        MPI_Bcast(mine, words, MPI_DOUBLE, round % size, comm), take(mine, words);
        MPI_Barrier(comm);
        if (!rank && round % 10 == 0) printf("%lx\n", digest), fflush(stdout);
    }
    MPI_Gather(&digest, 1, MPI_UNSIGNED_LONG, all, 1, MPI_UNSIGNED_LONG, 0, MPI_COMM_WORLD), take(all, size);
    if (!rank) printf("digest %lx\n", digest);
    return MPI_Finalize();
}
