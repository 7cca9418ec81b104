/* Rank 0 only sends, slowly enough for rank 1 to keep up. With an argument it uses MPI_Bsend instead. */
#include <mpi.h>
#include <unistd.h>

int main(int argc, char **argv) {
    static int message[1 << 18], room[4 << 20];
    int me;
    MPI_Request send;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &me);
    MPI_Buffer_attach(room, sizeof room);
    MPI_Bsend_init(message, 1 << 18, MPI_INT, 1, 0, MPI_COMM_WORLD, &send);
    for (int turn = 0; turn < 300; turn++) {
        message[0] = me ? -1 : turn;
        if (me) MPI_Recv(message, 1 << 18, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        else if (argc > 1) MPI_Bsend(message, 1 << 18, MPI_INT, 1, 0, MPI_COMM_WORLD);
        else MPI_Start(&send), MPI_Wait(&send, MPI_STATUS_IGNORE);
        if (message[0] != turn) return 1;
        if (!me) usleep(20000);
    }
    return MPI_Finalize();
}
