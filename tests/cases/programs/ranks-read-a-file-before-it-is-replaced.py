#!/usr/bin/env python3
"""All ranks read a restart file, and each replaces a file of its own. Later rank 0 rewrites the first. That job is right, and must succeed.

If the last rank then reads it again, having heard of that only by way of the others, the job must fail and replace nothing."""
from rig import SCRATCH, Cluster, build, verdict

(SCRATCH / "solver.c").write_text(r"""#include <mpi.h>
#include <fcntl.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char **argv) {
    int rank, size, sum;
    char text[16];
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    snprintf(text, sizeof text, "own.%d", rank);
    if (write(creat(text, 0600), "new\n", 4) != 4) return 2;
    MPI_Barrier(MPI_COMM_WORLD);
    int restart = open("restart", O_RDONLY);
    if (read(restart, text, 4) != 4) return 3;
    MPI_Allreduce(&rank, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    if (sum != 6 || (rank == 0 && write(creat("restart", 0600), "new\n", 4) != 4)) return 4;
    if (rank > 0) MPI_Recv(&sum, 1, MPI_INT, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (rank + 1 < size) MPI_Send(&sum, 1, MPI_INT, rank + 1, 0, MPI_COMM_WORLD);
    if (argc > 1 && rank + 1 == size && pread(restart, text, 4, 0) != 4) return 5;
    return MPI_Finalize();
}""")
program, found = build(SCRATCH / "solver.c"), []
names = ["restart", *(f"own.{rank}" for rank in range(4))]
with Cluster(nodes=2) as cluster:
    for recovery in "job", "thread":
        for words in [], ["again"]:
            for name in names:
                (SCRATCH / name).write_text("old\n")
            status, _, err = cluster.call("run", "-n", 4, "--recovery", recovery, program, "--", *words)
            found.append((status, {(SCRATCH / it).read_text() for it in names}, 'rank 3 read the old "restart"' in err))
verdict(found == 2 * [(0, {"new\n"}, False), (125, {"old\n"}, True)], f"the jobs gave {found}")
