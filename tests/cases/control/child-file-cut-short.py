#!/usr/bin/env python3
# Expected to fail.
"""A spawned thread writes and closes a file of 64 MiB, tells its parent so, and returns. The parent then exits without a join.
The file should arrive whole, or `run` should fail. Instead `run` exits 0 with the file cut short or missing, and says nothing."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

MIB = 64
program = build(Path(__file__).with_name("jobs.c"))
with Cluster(nodes=2) as cluster:
    def run(folder, *more):
        status, _, err = cluster.call("run", "--output-dir", SCRATCH / folder, program, "--", "child", MIB, *more)
        file = SCRATCH / folder / "result.dat"
        return status, file.stat().st_size if file.exists() else None, err.strip()

    status, whole, err = run("joined", "join")
    if status != 0 or not whole or whole < MIB << 20:
        cannot_tell(f"even with a join: status {status}, {whole} bytes, {err}")
    for attempt in range(3):
        status, size, err = run(f"unjoined{attempt}")
        if status == 0 and (size or 0) < MIB << 20:
            verdict(False, f"run exited 0 and said {err!r}, but result.dat has {size or 0} of {whole} bytes")
    verdict(True, "the file was whole, or run failed")
