#!/usr/bin/env python3
"""A build gives `tidewater mpicc` its linker options in a response file, as Ninja does for long commands. One is an rpath.

MPI programs work once they are compiled again. This one links with no warning, and crashes before `main`.
CONTROL=1 gives the same option on the command line.
"""
import os

from rig import SCRATCH, Cluster, build, verdict

OPTION = "-Wl,-rpath,/opt/solver/lib"
source, options = SCRATCH / "hello.c", SCRATCH / "link.rsp"
source.write_text('#include <mpi.h>\n#include <stdio.h>\nint main(void) { MPI_Init(0, 0); puts("hello"); MPI_Finalize(); }\n')
options.write_text(OPTION)
program = build(source, OPTION if os.environ.get("CONTROL") else f"@{options}")
with Cluster(nodes=2) as cluster:
    status, out, err = cluster.call("run", program)
verdict(status == 0 and out == "hello\n", f"status {status}: {(out + err)[:200]!r}")
