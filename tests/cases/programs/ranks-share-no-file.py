#!/usr/bin/env python3
"""Rank 0 writes a file, and after a barrier rank 1 looks for it. As PROMISES.md says, it is absent, as on a node's own disk,
and a rank that fails for want of it is told why."""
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
    int is_absent = open("note", O_RDONLY) < 0;
    if (rank == 1) puts(is_absent ? "absent" : "present");
    return MPI_Finalize() || is_absent;
}""")
with Cluster(nodes=2) as cluster:
    status, out, err = cluster.call("run", "-n", 2, build(SCRATCH / "handover.c"))
verdict((status, out) == (1, "absent\n") and "another rank wrote" in err, f"status {status}, the file was {out.strip()}, and {err!r}")
