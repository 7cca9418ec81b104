#!/usr/bin/env python3
# Expected to fail.
"""Rank 0 writes a file, and after a barrier rank 1 looks for it. Under `mpirun` in a shared folder it is there."""
from rig import SCRATCH, Cluster, build, verdict

(SCRATCH / "handover.c").write_text("""
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char **argv) {
    int rank;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (rank == 0) close(creat("note", 0600));
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 1) puts(access("note", F_OK) ? "absent" : "present");
    return MPI_Finalize();
}""")
with Cluster(nodes=2) as cluster:
    status, out, _ = cluster.call("run", "-n", 2, build(SCRATCH / "handover.c"))
verdict((status, out) == (0, "present\n"), f"status {status}, and the file was {out.strip()}")
