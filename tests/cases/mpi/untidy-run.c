/* Leaves a short and a long message unreceived, and a receive posted, for the next run to stumble on. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

static long block[12000], never[100000];

int main(int count, char **words) {
    int rank, size;
    MPI_Request request;
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank), MPI_Comm_size(MPI_COMM_WORLD, &size);
    /* No step of the last barrier goes this way. */
    int to = (rank + 3) % size, from = (rank + size - 3) % size;
    long mine = atol(words[1]), got;
    MPI_Sendrecv(&mine, 1, MPI_LONG, to, 0, &got, 1, MPI_LONG, from, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    printf("%ld:%ld\n", mine, got);
    MPI_Send(block, 12000, MPI_LONG, to, 1, MPI_COMM_WORLD);
    MPI_Send(&mine, 1, MPI_LONG, to, 0, MPI_COMM_WORLD);
    if (mine > 5) MPI_Irecv(never, 100000, MPI_LONG, MPI_ANY_SOURCE, 2, MPI_COMM_WORLD, &request);
    return MPI_Finalize();
}
