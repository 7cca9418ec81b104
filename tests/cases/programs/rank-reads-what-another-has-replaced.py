#!/usr/bin/env python3
"""Rank 0 rewrites a file that its user has from an earlier run, and after a barrier rank 1 reads it. Under `mpirun` it reads the new text.
Here it must do so too, or the job must fail and say why."""
from rig import SCRATCH, Cluster, build, verdict

(SCRATCH / "handover.c").write_text(r"""#include <mpi.h>
#include <fcntl.h>
#include <unistd.h>
int main(int argc, char **argv) {
    int rank;
    char text[4];
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (rank == 0 && write(creat("note", 0600), "new\n", 4) != 4) return 2;
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 1 && (read(open("note", O_RDONLY), text, 4) != 4 || write(1, text, 4) != 4)) return 3;
    return MPI_Finalize();
}""")
(SCRATCH / "note").write_text("old\n")
with Cluster(nodes=2) as cluster:
    status, out, err = cluster.call("run", "-n", 2, build(SCRATCH / "handover.c"))
verdict(out == "new\n" or (status == 125 and "another rank" in err), f"status {status}, rank 1 read {out!r}, and the user was told {err!r}")
