/* After a checkpoint, each rank passes numbers round a ring, and writes each to its file before it prints it. It fills argv[1] MiB first. */
#include <fcntl.h>
#include <mpi.h>
#include <tidewater.h>
#include <unistd.h>

int main(int count, char **words) {
    int rank, ranks;
    char name[32];
    long bytes = atol(words[1]) << 20, got;
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank), MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    char *volatile heap = malloc(bytes + 1);
    memset(heap, 1, bytes);
    sprintf(name, "diary-%d", rank);
    int diary = creat(name, 0644);
    tw_checkpoint();
    for (long n = 0;; n++, usleep(5000)) {
        MPI_Sendrecv(&n, 1, MPI_LONG, (rank + 1) % ranks, 0, &got, 1, MPI_LONG, (rank + ranks - 1) % ranks, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        dprintf(diary, "%ld\n", got);
        dprintf(1, "lap %ld\n", got);
    }
}
