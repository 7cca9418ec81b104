#!/usr/bin/env python3
"""A script starts `master` on rank 0 and `worker` on the others, as `mpirun -n 1 master : -n 2 worker` does.

The master makes an MPI_Ssend whose receive is posted. The listed calls work, and so does execve, and Open MPI
finishes at once. Here the job hangs, and shows as running. CONTROL=1 gives the worker an MPI_Ssend too, which it never calls.
"""
import os

from rig import SCRATCH, Cluster, build, verdict

TEXT = r"""
#include <mpi.h>
#include <stdio.h>
int main(void) {
    int rank, order = 7, token = 0;
    MPI_Request request;
    MPI_Init(0, 0);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
#ifdef MASTER
    if (rank == 0) {
        MPI_Ssend(&order, 1, MPI_INT, 1, 0, MPI_COMM_WORLD);
        MPI_Ssend(&order, 1, MPI_INT, 2, 0, MPI_COMM_WORLD);
    }
#endif
    if (rank == 1) {
        MPI_Irecv(&order, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, &request);
        MPI_Recv(&token, 1, MPI_INT, 2, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        MPI_Wait(&request, MPI_STATUS_IGNORE);
    } else if (rank == 2) {
        MPI_Recv(&order, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        MPI_Send(&token, 1, MPI_INT, 1, 0, MPI_COMM_WORLD);
    }
    MPI_Finalize();
    if (rank == 0) puts("done");
}
"""
for name in "master.c", "worker.c":
    (SCRATCH / name).write_text(TEXT)
master = build(SCRATCH / "master.c", "-DMASTER")
worker = build(SCRATCH / "worker.c", *(["-DMASTER"] if os.environ.get("CONTROL") else []))
script = 'if [ "$TIDEWATER_RANK" = 0 ]; then exec master; else exec worker; fi'
with Cluster() as cluster:
    status, out, err = cluster.call("run", "-n", 3, "--with", master, "--with", worker, "sh", "--", "-c", script, limit=65)
    jobs = [(job["state"], job["waiting"]) for job in cluster.listing("jobs")]
verdict(status == 0, f"status {status} (None: no end in 65 s), output {out + err!r}; the jobs are {jobs}")
