#!/usr/bin/env python3
"""Rank 0 changes one of its user's files, and after a barrier rank 1 uses that name. It must get the native answer, or the job must fail.

Ranks that only append in turn must succeed."""
import subprocess

from change_rig import WORK, texts, write
from rig import SCRATCH, Cluster, build, verdict

(SCRATCH / "turns.c").write_text("""#include <mpi.h>
#include <stdlib.h>
int main(int argc, char **argv) {
    int rank, status = 0;
    MPI_Init(&argc, &argv), MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int turn = 0; turn < 2; turn++) status |= turn == rank && system(argv[1 + turn]), MPI_Barrier(MPI_COMM_WORLD);
    return MPI_Finalize(), status;
}""")
STORIES = {"append": ("echo 0 >> table", "echo 1 >> table; cat table"), "rename": ("echo new > table", "mv table final"),
           "link": ("ln -sfn other latest", "cat latest"), "size": ("echo longer > table", "stat -c %s table"), "removed": ("rm table", "[ -e table ] || echo gone"),
           "turns": ("echo 0 >> table", "[ -e table ] && echo 1 >> table")}
program, wrong = build(SCRATCH / "turns.c"), {}
with Cluster(nodes=2, cpus=1) as cluster:
    for name, steps in STORIES.items():
        native, folder = WORK / f"native-{name}", WORK / name
        for each in native, folder:
            write({"table": "old\n", "other": "other\n"}, each)
            (each / "latest").symlink_to("table")
        wanted = subprocess.check_output(["sh", "-c", "; ".join(steps)], cwd=native, text=True), texts(native)
        status, out, _ = cluster.call("run", "-n", 2, "--with=sh", program, "--", *steps, cwd=folder)
        if (status, out, texts(folder)) != (0, *wanted) and (status != 125 or name == "turns"):
            wrong[name] = status, out, texts(folder)
verdict(not wrong, f"these differ from their native runs: {wrong}")
