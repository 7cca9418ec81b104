/* Collectives on data that is long enough to take their other algorithms. It prints digests that the
 * standard fixes. */

#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>

#define WORLD MPI_COMM_WORLD
enum { WORDS = 400003, BLOCK = 9001 };

static int rank, size;
static uint32_t mine[WORDS], all[WORDS];

static void report(const char *name) {
    uint64_t digest = 0, digests[16];
    for (int at = 0; at < WORDS; at++) digest = (digest ^ all[at]) * 0x100000001b3;
    MPI_Gather(&digest, 1, MPI_UINT64_T, digests, 1, MPI_UINT64_T, 0, WORLD);
    for (int other = 0; rank == 0 && other < size; other++) printf("%s %lx\n", name, digests[other]);
    for (int at = 0; at < WORDS; at++) all[at] = mine[at] = (rank + 1) * 2654435761u + at * 40503;
}

/* Composes the maps x -> a x + b, which do not commute. */
static void compose(void *left, void *right, int *count, MPI_Datatype *type) {
    uint32_t (*first)[2] = left, (*second)[2] = right;
    for (int at = 0; at < *count; at++) {
        second[at][1] += second[at][0] * first[at][1];
        second[at][0] *= first[at][0];
    }
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(WORLD, &rank);
    MPI_Comm_size(WORLD, &size);
    MPI_Datatype pair, sparse;
    MPI_Op composition;
    MPI_Type_contiguous(2, MPI_UINT32_T, &pair), MPI_Type_commit(&pair);
    MPI_Type_vector(WORDS / 2, 1, 2, MPI_UINT32_T, &sparse), MPI_Type_commit(&sparse);
    MPI_Op_create(compose, 0, &composition);
    int counts[16], places[16];
    for (int other = 0; other < size; other++) counts[other] = other * BLOCK / 2, places[other] = other * 5 * BLOCK;
    report("start");

    for (int root = 0; root < size; root += 3) {
        MPI_Bcast(all, WORDS, MPI_UINT32_T, root, WORLD), report("broadcast");
        /* The two ends of a message need agree only on its elements. */
        if (rank % 2) MPI_Bcast(all, 1, sparse, root, WORLD);
        else MPI_Bcast(all, WORDS / 2, MPI_UINT32_T, root, WORLD);
        report("sparse broadcast");
    }
    MPI_Allreduce(mine, all, WORDS, MPI_UINT32_T, MPI_SUM, WORLD), report("sum");
    MPI_Allreduce(MPI_IN_PLACE, all, WORDS / 2, pair, composition, WORLD), report("composition");
    MPI_Allgather(mine, BLOCK, MPI_UINT32_T, all, BLOCK, MPI_UINT32_T, WORLD), report("all-gather");
    MPI_Allgatherv(MPI_IN_PLACE, 0, MPI_UINT32_T, all, counts, places, MPI_UINT32_T, WORLD), report("uneven");
    MPI_Alltoall(MPI_IN_PLACE, 0, MPI_UINT32_T, all, BLOCK, MPI_UINT32_T, WORLD), report("all-to-all");
    return MPI_Finalize();
}
