#!/usr/bin/env python3
"""Rank 0 removes last run's result, and after a barrier rank 1 globs its inputs. The answer is the native one, so the job must succeed.
CONTROL=1 has no old result."""
import os

from rig import SCRATCH, Cluster, build, verdict

(SCRATCH / "glob.c").write_text("""#include <glob.h>
#include <mpi.h>
#include <stdio.h>
int main(int argc, char **argv) {
    int rank;
    glob_t found;
    MPI_Init(&argc, &argv), MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (rank == 0 || argc > 1) remove("result");
    MPI_Barrier(MPI_COMM_WORLD);
    glob("*.dat", 0, NULL, &found);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) fprintf(fopen("result", "w"), "%zu", found.gl_pathc);
    return MPI_Finalize();
}""")
program, wrong = build(SCRATCH / "glob.c"), []
with Cluster(nodes=2, cpus=1) as cluster:
    for way in [], ["all-remove"]:
        work = SCRATCH / f"work{len(way)}"
        work.mkdir()
        (work / "a.dat").write_text("1")
        if not os.environ.get("CONTROL"):
            (work / "result").write_text("old")
        status, _, err = cluster.call("run", "-n", 2, program, "--", *way, cwd=work)
        if status != 0 or (work / "result").read_text() != "1":
            wrong.append(f"{way} gave {status}: {err.strip()}")
verdict(not wrong, "; ".join(wrong) or "both jobs succeeded")
