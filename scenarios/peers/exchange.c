/* exchange AT KIND SIZE COUNT: waits until the Unix time AT, so that its ranks can be placed, and
 * then times COUNT steps. The same source is built for Open MPI and for Tidewater.
 *
 *   halo, halo-timed   Jacobi sweeps of SIZE x SIZE cells a rank, with a residual every tenth;
 *                      the second reads MPI_Wtime in every step, as a profiled code does
 *   named, wildcard    round trips of SIZE bytes between two ranks
 *   named-timed        the same, reading MPI_Wtime in every trip
 *   allreduce, allgather, bcast    collectives on SIZE bytes a rank; the root takes turns */

#include <math.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

#define WORLD MPI_COMM_WORLD

static int rank, ranks;

static double solve(int n, int steps, int timed) {
    int up = (rank + ranks - 1) % ranks, down = (rank + 1) % ranks;
    double(*old)[n] = calloc(n + 2, sizeof *old), (*new)[n] = calloc(n + 2, sizeof *new), residual = 0;
    for (int y = 1; y <= n; y++)
        for (int x = 1; x < n - 1; x++) old[y][x] = (x * 37 + y * y + rank * 101) % 256;
    for (int step = 1; step <= steps; step++) {
        MPI_Request requests[4];
        if (timed) MPI_Wtime();
        MPI_Irecv(old[0], n, MPI_DOUBLE, up, 0, WORLD, &requests[0]);
        MPI_Irecv(old[n + 1], n, MPI_DOUBLE, down, 1, WORLD, &requests[1]);
        MPI_Isend(old[n], n, MPI_DOUBLE, down, 0, WORLD, &requests[2]);
        MPI_Isend(old[1], n, MPI_DOUBLE, up, 1, WORLD, &requests[3]);
        MPI_Waitall(4, requests, MPI_STATUSES_IGNORE);
        for (int y = 1; y <= n; y++)
            for (int x = 1; x < n - 1; x++)
                new[y][x] = (old[y - 1][x] + old[y + 1][x] + old[y][x - 1] + old[y][x + 1]) / 4;
        if (step % 10 == 0) {
            double change = 0;
            for (int x = 0; x < n; x++) change += fabs(new[1][x] - old[1][x]);
            MPI_Allreduce(&change, &residual, 1, MPI_DOUBLE, MPI_MAX, WORLD);
        }
        void *swapped = old;
        old = new, new = swapped;
    }
    return residual;
}

static double bounce(int len, int trips, int source, int timed) {
    unsigned char *ball = calloc(len, 1);
    for (int trip = 0; trip < trips; trip++) {
        if (timed) MPI_Wtime();
        if (rank == 0) MPI_Send(ball, len, MPI_BYTE, 1, 0, WORLD);
        MPI_Recv(ball, len, MPI_BYTE, source, 0, WORLD, MPI_STATUS_IGNORE);
        ball[len - 1]++;
        if (rank == 1) MPI_Send(ball, len, MPI_BYTE, 0, 0, WORLD);
    }
    return ball[len - 1];
}

static double collect(const char *kind, int len, int steps) {
    int words = len / 8;
    long *mine = calloc(words, 8), *all = calloc((long)words * ranks, 8);
    for (int step = 0; step < steps; step++) {
        mine[words - 1] = (mine[words - 1] + all[words - 1] + rank + step) % 1009;
        if (!strcmp(kind, "allreduce")) MPI_Allreduce(mine, all, words, MPI_LONG, MPI_SUM, WORLD);
        if (!strcmp(kind, "allgather")) MPI_Allgather(mine, words, MPI_LONG, all, words, MPI_LONG, WORLD);
        if (!strcmp(kind, "bcast")) MPI_Bcast(mine, words, MPI_LONG, step % ranks, WORLD);
    }
    return mine[words - 1] + all[(long)words * ranks - 1];
}

static double run(const char *kind, int size, int count) {
    if (!strncmp(kind, "halo", 4)) return solve(size, count, !strcmp(kind, "halo-timed"));
    if (!strcmp(kind, "wildcard")) return bounce(size, count, MPI_ANY_SOURCE, 0);
    if (!strncmp(kind, "named", 5)) return bounce(size, count, 1 - rank, !strcmp(kind, "named-timed"));
    return collect(kind, size, count);
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(WORLD, &rank), MPI_Comm_size(WORLD, &ranks);
    double at = atof(argv[1]);
    int size = atoi(argv[3]), count = atoi(argv[4]);
    clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &(struct timespec){at, fmod(at, 1) * 1e9}, NULL);
    run(argv[2], size, 10); /* Connections are made. */
    MPI_Barrier(WORLD);
    double began = MPI_Wtime(), answer = run(argv[2], size, count);
    if (rank == 0) printf("step_us %f\nanswer %a\n", (MPI_Wtime() - began) * 1e6 / count, answer);
    return MPI_Finalize();
}
