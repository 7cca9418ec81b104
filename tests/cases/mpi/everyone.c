/* Every rank sends its share of 8 MiB to every other, all at once. */
#include <mpi.h>
#include <string.h>

static char out[8 << 20], in[sizeof out];

int main(int argc, char **argv) {
    int size;
    MPI_Init(&argc, &argv);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    int len = sizeof out / size;
    MPI_Request requests[2 * size];
    memset(out, 1, sizeof out), memset(in, 0, sizeof in);
    MPI_Barrier(MPI_COMM_WORLD);
    for (int at = 0; at < size; at++) MPI_Irecv(in + at * len, len, MPI_BYTE, at, 0, MPI_COMM_WORLD, &requests[at]);
    for (int at = 0; at < size; at++) MPI_Isend(out + at * len, len, MPI_BYTE, at, 0, MPI_COMM_WORLD, &requests[size + at]);
    MPI_Waitall(2 * size, requests, MPI_STATUSES_IGNORE);
    return MPI_Finalize();
}
