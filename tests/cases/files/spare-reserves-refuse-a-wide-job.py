#!/usr/bin/env python3
"""Each of 512 ranks writes a result of 110 KiB, and they meet at a barrier. That is 55 MiB under a limit of 100 MiB, so no write may be refused.
With CONTROL=1, 64 ranks write the same 55 MiB."""
import os

from rig import SCRATCH, Cluster, build, verdict

ranks, size, limit = (64, 880 << 10, 100) if os.environ.get("CONTROL") else (512, 110 << 10, 100)
(SCRATCH / "wide.c").write_text(r"""
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
int main(int count, char **words) {
    int rank, size = atoi(words[1]);
    char name[32];
    MPI_Init(&count, &words), MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    sprintf(name, "part%d", rank);
    if (write(creat(name, 0644), memset(malloc(size), 1, size), size) != size) printf("refused: %m\n");
    MPI_Barrier(MPI_COMM_WORLD);
    return MPI_Finalize();
}
""")
with Cluster(nodes=2, cpus=1, memory="4GiB") as cluster:
    cluster.call("tenant", "set", "default", "--max-storage", f"{limit}MiB")
    status, out, err = cluster.call("run", "-n", ranks, build(SCRATCH / "wide.c"), "--", size, limit=120)
total = sum(it.stat().st_size for it in SCRATCH.glob("part*"))
verdict(status == 0 and total == ranks * size, f"status {status}, {out.count('refused')} of {ranks} ranks were refused, and {total >> 10} KiB arrived: {err[:200]!r}")
