/* Every rank prints short, whole lines with printf, and works between them. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int rank;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int step = 0; step < 600; step++) {
        printf("rank %d step %d value %d\n", rank, step, 1000003 * step);
        if (argc > 1) fflush(stdout);
        usleep(5000);
    }
    return MPI_Finalize();
}
