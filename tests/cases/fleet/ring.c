/* Ranks with 1 MiB each pass numbers round a ring, for so many steps of so many milliseconds. Rank 0 prints a sum every 50 steps. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int rank, size;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    unsigned long words = 1 << 17, *heap = malloc(8 * words), mine = rank, theirs, sum;
    for (unsigned long i = 0; i < words; i++) heap[i] = i;
    for (int step = 1; step <= atoi(argv[1]); step++) {
        MPI_Sendrecv(&mine, 1, MPI_UNSIGNED_LONG, (rank + 1) % size, 0, &theirs, 1, MPI_UNSIGNED_LONG, (rank + size - 1) % size, 0,
                     MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        mine = mine * 6364136223846793005 + theirs + heap[(mine >> 20) % words]++;
        usleep(1000 * atoi(argv[2]));
        if (step % 50) continue;
        MPI_Allreduce(&mine, &sum, 1, MPI_UNSIGNED_LONG, MPI_SUM, MPI_COMM_WORLD);
        if (rank == 0) printf("%d %lx\n", step, sum), fflush(stdout);
    }
    MPI_Finalize();
}
