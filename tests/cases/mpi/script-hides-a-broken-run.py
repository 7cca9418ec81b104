#!/usr/bin/env python3
"""However an MPI program's run is cut short, its job fails, whatever the script round it does. After MPI_Finalize the script decides."""
from rig import SCRATCH, Cluster, build, verdict

(SCRATCH / "ends.c").write_text(r"""
#include <mpi.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
#define IS(word) (rank == 1 && !strcmp(words[1], word))
int main(int count, char **words) {
    int rank;
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (IS("abort")) MPI_Abort(MPI_COMM_WORLD, 7);
    if (IS("error")) MPI_Send(&rank, 1, MPI_INT, 0, -5, MPI_COMM_WORLD);
    if (IS("fault")) *(volatile int *)8 = 0;
    if (IS("killed") && !fork()) return kill(getppid(), SIGKILL);
    if (IS("killed")) pause();
    if (IS("exit")) exit(3);
    if (IS("return")) return 0;
    if (IS("nested") && !fork()) execl("./ends", "ends", "late", NULL);
    if (IS("nested")) pause();
    MPI_Finalize();
    return 9;
}
""")
program, early = build(SCRATCH / "ends.c"), "before MPI_Finalize"
RIGHT = {"abort": (7, "gave up"), "error": (1, "is negative"), "fault": (139, early), "killed": (137, early), "exit": (3, early),
         "return": (1, early), "nested": (1, "run them in turn"), "late": (0, "went on")}
with Cluster(nodes=2, cpus=1) as cluster:
    for way, (right, words) in RIGHT.items():
        status, out, err = cluster.call("run", "-n", 3, "--input", program, "--with", "cat", "bash", "--", "-c", f"./ends {way} 2>&1 | cat; echo went on")
        if status != right or words not in out + err:
            verdict(False, f"after `{way}` the job ended with {status}, and printed {out + err!r}")
verdict(True, "each job ended with its program's status")
