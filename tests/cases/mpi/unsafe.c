/* Programs that count on standard sends being buffered, which the standard does not promise. usage: unsafe HOW */
#include <assert.h>
#include <mpi.h>
#include <string.h>

#define WORLD MPI_COMM_WORLD
#define IS(name) (!strcmp(argv[1], name))
static char out[4 << 20], in[sizeof out];
static int rank, size;

static void send(int count, int len, int to, int tag) {
    for (int nth = 0; nth < count; nth++) MPI_Send(memset(out, rank + nth, len), len, MPI_BYTE, to, tag, WORLD);
}

static void receive(int count, int len, int from, int tag) {
    for (int nth = 0; nth < count; nth++) {
        MPI_Recv(in, len, MPI_BYTE, from, tag, WORLD, MPI_STATUS_IGNORE);
        assert(!memcmp(in, memset(out, from + nth, len), len));
    }
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(WORLD, &rank), MPI_Comm_size(WORLD, &size);
    int next = (rank + 1) % size, previous = (rank + size - 1) % size;
    for (int step = 0; step < 3; step++) {
        if IS("ring") send(2, sizeof out, next, 0), receive(2, sizeof out, previous, 0);
        if IS("ring-of-short") send(200, 30000, next, 0), receive(200, 30000, previous, 0);
        if IS("itself") send(2, sizeof out, rank, 0), receive(2, sizeof out, rank, 0);
        if (IS("tags-reversed") && rank == 0) send(1, sizeof out, 1, 1), send(1, sizeof out, 1, 2);
        if (IS("tags-reversed") && rank == 1) receive(1, sizeof out, 0, 2), receive(1, sizeof out, 0, 1);
        if IS("barrier-between") {
            if (rank > 0) send(20000, 100, 0, 0);
            MPI_Barrier(WORLD);
            for (int from = 1; rank == 0 && from < size; from++) receive(20000, 100, from, 0);
        }
        if IS("long-barrier-between") {
            if (rank > 0) send(1, sizeof out, 0, 0);
            MPI_Barrier(WORLD);
            for (int from = 1; rank == 0 && from < size; from++) receive(1, sizeof out, from, 0);
        }
    }
    return MPI_Finalize();
}
