/* Every rank sends every other a long message before it receives any, which is wrong by the standard. usage: all-send-first HOW */
#include <assert.h>
#include <mpi.h>
#include <string.h>

#define IS(name) (!strcmp(argv[1], name))
static char out[300 << 10], in[sizeof out];

int main(int argc, char **argv) {
    int rank, size, index, is_done = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank), MPI_Comm_size(MPI_COMM_WORLD, &size);
    MPI_Request requests[size];
    memset(out, rank, sizeof out);
    for (int at = 0; at < size; at++) {
        if IS("in-order") MPI_Send(out, sizeof out, MPI_BYTE, at, 0, MPI_COMM_WORLD);
        else if IS("shifted") MPI_Send(out, sizeof out, MPI_BYTE, (rank + at) % size, 0, MPI_COMM_WORLD);
        else MPI_Isend(out, sizeof out, MPI_BYTE, at, 0, MPI_COMM_WORLD, &requests[at]);
    }
    for (int at = 0; IS("waitany") && at < size; at++) MPI_Waitany(size, requests, &index, MPI_STATUS_IGNORE);
    while (IS("testall") && !is_done) MPI_Testall(size, requests, &is_done, MPI_STATUSES_IGNORE);
    for (int at = 0; at < size; at++) {
        MPI_Recv(in, sizeof in, MPI_BYTE, at, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        assert(!memcmp(in, memset(out, at, sizeof out), sizeof in));
    }
    return MPI_Finalize();
}
