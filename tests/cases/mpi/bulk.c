/* Calls that move far more than there is room for beside the program's own two buffers, of 40 MiB on each rank.
 * Rank 0 prints the name of each as it ends. */
#include <assert.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#define WORLD MPI_COMM_WORLD
enum { WORDS = 10 << 20, PIECE = 4 << 10, PIECES = WORDS / PIECE };
static int rank, size, *out, *in;

static void ended(const char *name, int holds) {
    assert(holds);
    for (int at = 0; at < WORDS; at++) out[at] = rank + 1, in[at] = 0;
    MPI_Barrier(WORLD);
    if (rank == 0) puts(name), fflush(stdout);
}

int main(int argc, char **argv) {
    static MPI_Request requests[2 * PIECES];
    MPI_Datatype spaced;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(WORLD, &rank), MPI_Comm_size(WORLD, &size);
    MPI_Type_create_resized(MPI_INT, 0, 8, &spaced), MPI_Type_commit(&spaced);
    int next = (rank + 1) % size, previous = (rank + size - 1) % size, share = WORDS / size, last = WORDS - 1;
    int sum = size * (size + 1) / 2;
    out = malloc(4 * WORDS), in = malloc(4 * WORDS);
    ended("buffers", out && in);

    if (rank == 1) sleep(2);
    for (int at = 0; at < PIECES; at++) MPI_Isend(out + at * PIECE, PIECE, MPI_INT, next, 0, WORLD, &requests[at]);
    for (int at = 0; at < PIECES; at++) MPI_Irecv(in + at * PIECE, PIECE, MPI_INT, previous, 0, WORLD, &requests[PIECES + at]);
    MPI_Waitall(2 * PIECES, requests, MPI_STATUSES_IGNORE), ended("short Isends", in[last] == previous + 1);
    MPI_Isend(out, WORDS, MPI_INT, rank, 0, WORLD, requests), MPI_Recv(in, WORDS, MPI_INT, rank, 0, WORLD, MPI_STATUS_IGNORE);
    MPI_Wait(requests, MPI_STATUS_IGNORE), ended("Isend to itself", in[last] == rank + 1);
    MPI_Sendrecv(out, WORDS / 2, spaced, next, 0, in, WORDS / 2, spaced, previous, 0, WORLD, MPI_STATUS_IGNORE);
    ended("strided Sendrecv", in[last - 1] == previous + 1 && in[last] == 0);
    MPI_Bcast(out, WORDS, MPI_INT, 1, WORLD), ended("Bcast", out[last] == 2);
    MPI_Bcast(out, WORDS / 2, spaced, 1, WORLD), ended("strided Bcast", out[last - 1] == 2 && out[last] == rank + 1);
    MPI_Alltoall(out, share, MPI_INT, in, share, MPI_INT, WORLD), ended("Alltoall", in[last] == size);
    MPI_Alltoall(MPI_IN_PLACE, 0, MPI_INT, out, share, MPI_INT, WORLD), ended("Alltoall in place", out[last] == size);
    MPI_Allgather(out, share, MPI_INT, in, share, MPI_INT, WORLD), ended("Allgather", in[last] == size);
    MPI_Gather(out, share, MPI_INT, in, share, MPI_INT, 0, WORLD), ended("Gather", rank || in[last] == size);
    MPI_Scatter(out, share, MPI_INT, in, share, MPI_INT, 1, WORLD), ended("Scatter", in[share - 1] == 2);
    MPI_Reduce(out, in, WORDS, MPI_INT, MPI_SUM, 0, WORLD), ended("Reduce", rank || in[last] == sum);
    MPI_Allreduce(out, in, WORDS, MPI_INT, MPI_SUM, WORLD), ended("Allreduce", in[last] == sum);
    MPI_Scan(out, in, WORDS, MPI_INT, MPI_MAX, WORLD), ended("Scan", in[last] == rank + 1);
    MPI_Reduce_scatter_block(out, in, share, MPI_INT, MPI_SUM, WORLD), ended("Reduce_scatter", in[share - 1] == sum);
    return MPI_Finalize();
}
