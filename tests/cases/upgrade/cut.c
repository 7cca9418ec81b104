/* An MPI ring that takes a cut, runs on, and meets the barrier with a message on its way to each rank. */
#include "barrier.h"
#include <mpi.h>
#include <tidewater.h>

int main(int argc, char **argv) {
    int rank, size;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    unsigned long mine = rank + 1, theirs, sum;
    for (int step = 0; step < 90; step++) {
        MPI_Request request;
        MPI_Isend(&mine, 1, MPI_UNSIGNED_LONG, (rank + 1) % size, step, MPI_COMM_WORLD, &request);
        if (step == 30) tw_checkpoint();
        if (step == 60) barrier();
        MPI_Recv(&theirs, 1, MPI_UNSIGNED_LONG, MPI_ANY_SOURCE, step, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        MPI_Wait(&request, MPI_STATUS_IGNORE);
        MPI_Allreduce(&theirs, &sum, 1, MPI_UNSIGNED_LONG, MPI_SUM, MPI_COMM_WORLD);
        mine = mine * 31 + theirs * 7 + sum + step;
    }
    printf("rank %d has %lx\n", rank, mine);
    return MPI_Finalize();
}
