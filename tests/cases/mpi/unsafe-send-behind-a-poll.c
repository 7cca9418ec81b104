/* Rank 0 counts on its send to rank 1 being buffered. Each later rank first waits for the next, and the last polls for rank 0. */
#include <mpi.h>

static char block[256 << 10];

int main(int argc, char **argv) {
    int rank, size, has_come = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    if (rank == 0) {
        MPI_Send(block, sizeof block, MPI_BYTE, 1, 1, MPI_COMM_WORLD);
        MPI_Send(block, 1, MPI_BYTE, size - 1, 0, MPI_COMM_WORLD);
    } else if (rank == 1) {
        MPI_Recv(block, 1, MPI_BYTE, *argv[1] == 'a' ? MPI_ANY_SOURCE : 2, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        MPI_Recv(block, sizeof block, MPI_BYTE, 0, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    } else {
        while (rank == size - 1 && !has_come) MPI_Iprobe(0, 0, MPI_COMM_WORLD, &has_come, MPI_STATUS_IGNORE);
        MPI_Recv(block, 1, MPI_BYTE, (rank + 1) % size, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        MPI_Send(block, 1, MPI_BYTE, rank - 1, 0, MPI_COMM_WORLD);
    }
    return MPI_Finalize();
}
