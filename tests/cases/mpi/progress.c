/* Sends that must get on, although a rank makes no call that waits for the other. usage: progress buffered|polled */
#include <assert.h>
#include <mpi.h>
#include <string.h>
#include <unistd.h>

#define WORLD MPI_COMM_WORLD
enum { BLOCKS = 400, EARLY = 12, SHORT = 100000 };
static char block[1 << 20], attached[8 << 20];

/* Rank 0 makes no call but MPI_Bsend. */
static void buffered(int rank) {
    MPI_Buffer_attach(attached, sizeof attached);
    for (int nth = 0; nth < BLOCKS; nth++) {
        if (rank == 0) MPI_Bsend(memset(block, nth, sizeof block), sizeof block, MPI_BYTE, 1, 0, WORLD);
        if (rank == 1) MPI_Recv(block, sizeof block, MPI_BYTE, 0, 0, WORLD, MPI_STATUS_IGNORE);
        if (rank == 1) assert(block[0] == (char)nth && block[sizeof block - 1] == (char)nth);
        if (rank == 1 && nth == 0) sleep(2);
    }
}

/* Rank 0 polls sends that are received last. Its next has a posted receive, but rank 1 waits for rank 2, which never blocks. */
static void polled(int rank) {
    MPI_Request early[EARLY], matched;
    int word = 0, is_done = 0, count, indices[EARLY];
    if (rank == 0) {
        for (int at = 0; at < EARLY; at++) MPI_Isend(block, SHORT, MPI_BYTE, 1, 1, WORLD, &early[at]);
        for (int nth = 0; nth < 2000; nth++) MPI_Testsome(EARLY, early, &count, indices, MPI_STATUSES_IGNORE);
        MPI_Isend(block, SHORT, MPI_BYTE, 1, 2, WORLD, &matched);
        while (!is_done) MPI_Test(&matched, &is_done, MPI_STATUS_IGNORE);
        MPI_Send(&word, 1, MPI_INT, 2, 0, WORLD);
        MPI_Waitall(EARLY, early, MPI_STATUSES_IGNORE);
    } else if (rank == 1) {
        MPI_Irecv(block, SHORT, MPI_BYTE, 0, 2, WORLD, &matched);
        MPI_Recv(&word, 1, MPI_INT, 2, 0, WORLD, MPI_STATUS_IGNORE);
        MPI_Wait(&matched, MPI_STATUS_IGNORE);
        for (int at = 0; at < EARLY; at++) MPI_Recv(block, SHORT, MPI_BYTE, 0, 1, WORLD, MPI_STATUS_IGNORE);
    } else {
        for (; !is_done; usleep(1000)) MPI_Iprobe(0, 0, WORLD, &is_done, MPI_STATUS_IGNORE);
        MPI_Recv(&word, 1, MPI_INT, 0, 0, WORLD, MPI_STATUS_IGNORE);
        MPI_Send(&word, 1, MPI_INT, 1, 0, WORLD);
    }
}

int main(int argc, char **argv) {
    int rank;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(WORLD, &rank);
    (strcmp(argv[1], "polled") ? buffered : polled)(rank);
    return MPI_Finalize();
}
