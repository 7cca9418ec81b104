/* progress: exchanges that the standard says must finish, however little an MPI buffers.
 * Needs three ranks. With -DSYNCHRONOUS its sends wait to be matched. Prints `finished`. */

#include <assert.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>

#ifdef SYNCHRONOUS
#define SEND MPI_Ssend
#else
#define SEND MPI_Send
#endif
#define WORLD MPI_COMM_WORLD
enum { PARTS = 3, BYTES = 12 << 20 };

static char out[BYTES], in[PARTS][BYTES];
static MPI_Request receives[PARTS];

static void post(int from) {
    for (int part = 0; part < PARTS; part++) MPI_Irecv(in[part], BYTES, MPI_CHAR, from, part, WORLD, &receives[part]);
}

static void send_all(int to, int mark) {
    for (int part = PARTS - 1; part >= 0; part--) SEND(memset(out, mark + part, BYTES), BYTES, MPI_CHAR, to, part, WORLD);
}

static void check(int mark) {
    MPI_Waitall(PARTS, receives, MPI_STATUSES_IGNORE);
    for (int part = 0; part < PARTS; part++) assert(!memcmp(in[part], memset(out, mark + part, BYTES), BYTES));
}

int main(int argc, char **argv) {
    int rank;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(WORLD, &rank);

    /* Everybody sends far more than an inbox holds before anybody waits. */
    post((rank + 2) % 3), send_all((rank + 1) % 3, rank), check((rank + 2) % 3);

    /* Rank 1 waits for rank 2, which waits for rank 0, which first sends to rank 1. */
    if (rank == 0) send_all(1, 40), MPI_Send(0, 0, MPI_INT, 2, 9, WORLD);
    if (rank == 1) post(0), MPI_Recv(0, 0, MPI_INT, 2, 9, WORLD, MPI_STATUS_IGNORE), check(40);
    if (rank == 2) MPI_Recv(0, 0, MPI_INT, 0, 9, WORLD, MPI_STATUS_IGNORE), MPI_Send(0, 0, MPI_INT, 1, 9, WORLD);

#ifdef SYNCHRONOUS
    /* The message has arrived by the second barrier, but nothing has matched it. */
    int done = 0;
    if (rank == 0) MPI_Issend(0, 0, MPI_INT, 1, 8, WORLD, receives);
    MPI_Barrier(WORLD), MPI_Barrier(WORLD);
    if (rank == 0) MPI_Test(receives, &done, MPI_STATUS_IGNORE), assert(!done);
    MPI_Barrier(WORLD);
    if (rank == 1) MPI_Recv(0, 0, MPI_INT, 0, 8, WORLD, MPI_STATUS_IGNORE);
    if (rank == 0) MPI_Wait(receives, MPI_STATUS_IGNORE);
#endif
    if (rank == 0) puts("finished");
    return MPI_Finalize();
}
