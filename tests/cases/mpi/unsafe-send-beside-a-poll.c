/* Rank 0 counts on its first send being buffered, since rank 1 takes the second one first, by polling. */
#include <mpi.h>
#include <stdio.h>

static char block[256 << 10];

int main(int argc, char **argv) {
    int rank, has_come = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (rank == 0) {
        MPI_Send(block, sizeof block, MPI_BYTE, 1, 1, MPI_COMM_WORLD);
        MPI_Send(block, 1, MPI_BYTE, 1, 2, MPI_COMM_WORLD);
    } else {
        while (!has_come) MPI_Iprobe(0, 2, MPI_COMM_WORLD, &has_come, MPI_STATUS_IGNORE);
        MPI_Recv(block, 1, MPI_BYTE, 0, 2, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        MPI_Recv(block, sizeof block, MPI_BYTE, 0, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        puts("done");
    }
    return MPI_Finalize();
}
