/* Rank 1 finds nothing to do and returns. Rank 0 still waits for its result. With an argument, rank 1 omits MPI_Finalize. */
#include <mpi.h>
int main(int argc, char **argv) {
    int rank, result;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (rank == 0) MPI_Recv(&result, 1, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (argc == 1) MPI_Finalize();
    return 0;
}
