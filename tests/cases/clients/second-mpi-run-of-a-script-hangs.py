#!/usr/bin/env python3
"""Four ranks of a script run one right MPI program twice: `relay && relay`. Each run receives every message, and finalizes.

The listed MPI calls work, and so do scripts. The second run hangs in an MPI_Send of 8 kB whose receive is
posted, and the job shows as running. CONTROL=1 makes the two runs two jobs.
"""
import os

from rig import SCRATCH, Cluster, build, verdict

source = SCRATCH / "relay.c"
source.write_text(r"""
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
static double row[1000];
static void put(int len, int to) { MPI_Send(row, len, MPI_DOUBLE, to, 0, MPI_COMM_WORLD); }
static void get(int len, int from) { MPI_Recv(row, len, MPI_DOUBLE, from, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE); }
int main(void) {
    int rank, has_come = 0;
    MPI_Request first;
    MPI_Init(0, 0);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (rank == 0) {
        get(0, 1); /* Rank 1 has posted its receive. */
        put(1000, 1);
        put(0, 2);
        for (int i = 0; i < 20; i++) put(1000, 1);
    } else if (rank == 1) {
        MPI_Irecv(row, 1000, MPI_DOUBLE, 0, 0, MPI_COMM_WORLD, &first);
        put(0, 0);
        get(0, 2);
        MPI_Wait(&first, MPI_STATUS_IGNORE);
        for (int i = 0; i < 20; i++) get(1000, 0);
    } else if (rank == 2) {
        for (; !has_come; usleep(1000)) MPI_Iprobe(0, 0, MPI_COMM_WORLD, &has_come, MPI_STATUS_IGNORE);
        get(0, 0);
        put(0, 1);
    }
    MPI_Finalize();
    if (rank == 0) puts("done");
}
""")
program = build(source)
scripts = ["relay", "relay"] if os.environ.get("CONTROL") else ["relay && relay"]
with Cluster() as cluster:
    runs = [cluster.call("run", "-n", 4, "--with", program, "sh", "--", "-c", script, limit=65)[:2] for script in scripts]
    jobs = [(job["state"], job["waiting"]) for job in cluster.listing("jobs")]
verdict(all(status == 0 for status, _ in runs), f"statuses and output {runs} (None: no end in 65 s); the jobs are {jobs}")
