#!/usr/bin/env python3
"""Rank 1 calls MPI_Finalize while rank 0 makes another call. One that needs rank 1 must fail by name, and a right one must finish."""
from rig import SCRATCH, Cluster, build, verdict

(SCRATCH / "meets.c").write_text(r"""
#include <mpi.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
#define W MPI_COMM_WORLD
#define ON(who, word) if (rank == who && !strcmp(words[1], word))
static char block[1 << 22];
static void finalize(void) { MPI_Finalize(); }
int main(int count, char **words) {
    int rank, flag;
    double one = 1, sum;
    MPI_Request request;
    MPI_Status status;
    atexit(finalize);
    MPI_Init(&count, &words);
    MPI_Comm_rank(W, &rank);
    ON(0, "MPI_Allreduce") MPI_Allreduce(&one, &sum, 1, MPI_DOUBLE, MPI_SUM, W);
    ON(0, "MPI_Barrier") MPI_Barrier(W);
    ON(0, "MPI_Recv") MPI_Recv(block, 1, MPI_CHAR, MPI_ANY_SOURCE, 0, W, &status);
    ON(0, "MPI_Probe") MPI_Probe(1, 0, W, &status);
    ON(0, "MPI_Ssend") MPI_Ssend(block, 1, MPI_CHAR, 1, 0, W);
    ON(1, "freed send") MPI_Isend(block, sizeof block, MPI_CHAR, 0, 0, W, &request), MPI_Request_free(&request);
    ON(0, "freed send") sleep(1), MPI_Recv(block, sizeof block, MPI_CHAR, 1, 0, W, &status);
    ON(1, "freed receive") MPI_Irecv(block, sizeof block, MPI_CHAR, 0, 0, W, &request), MPI_Request_free(&request);
    ON(0, "freed receive") sleep(1), MPI_Ssend(block, sizeof block, MPI_CHAR, 1, 0, W);
    ON(0, "cancel") sleep(1), MPI_Issend(block, 1, MPI_CHAR, 1, 0, W, &request), MPI_Cancel(&request), MPI_Wait(&request, &status);
    ON(0, "poll") for (double end = MPI_Wtime() + 12; MPI_Wtime() < end; usleep(1000)) MPI_Iprobe(1, 0, W, &flag, &status);
}
""")
program = build(SCRATCH / "meets.c")
WRONG, RIGHT = ["MPI_Allreduce", "MPI_Barrier", "MPI_Recv", "MPI_Probe", "MPI_Ssend"], ["freed send", "freed receive", "cancel", "poll"]
with Cluster(nodes=2, cpus=1) as cluster:
    for way, job in [(way, cluster.detach("-n", 2, program, "--", way)) for way in WRONG + RIGHT]:
        status, errors = cluster.call("wait", job, limit=90)[0], cluster.call("logs", job)[2]
        if not (status == 0 if way in RIGHT else status == 1 and f"{way} on rank 0" in errors and "has ended" in errors):
            verdict(False, f"with `{way}` the job's status is {status}, and its errors {errors!r}")
verdict(True, "each wrong call was named, and each right one finished")
