#!/usr/bin/env python3
"""A rank polls quickly for a while, and then backs off to twice a second. A message is sent to it two seconds after the start, and it should
see that within 20 s."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

source = SCRATCH / "backing-off.c"
source.write_text("""
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int count, char **words) {
    int rank, found = 0, quick = atoi(words[1]);
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 1) {
        sleep(2);
        MPI_Send(&rank, 1, MPI_INT, 0, 0, MPI_COMM_WORLD);
    } else {
        for (int nth = 0; nth < quick + 40 && !found; nth++) {
            if (nth >= quick) usleep(500000);
            MPI_Iprobe(1, 0, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE);
        }
        puts(found ? "found" : "missed");
        MPI_Recv(&rank, 1, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    }
    return MPI_Finalize();
}""")
with Cluster(nodes=2, cpus=1) as cluster:
    program = build(source)
    # The quick polls end at different points of the stretch between two looks.
    jobs = {quick: cluster.detach("-n", 2, program, "--", quick) for quick in (0, 20000, 20085, 20170)}
    outs = {quick: cluster.call("logs", "-f", job)[1].strip() for quick, job in jobs.items()}
if outs[0] != "found":
    cannot_tell("it is missed with no quick polls too")
verdict(set(outs.values()) == {"found"}, f"by the number of quick polls: {outs}")
