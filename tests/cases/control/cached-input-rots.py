#!/usr/bin/env python3
# Expected to fail.
"""One bit flips in a node's cached copy of an input, between two jobs that read it. The second job should get the right bytes, or fail.
Instead it reads the damaged copy, prints a wrong answer and exits 0, because a node checks each file only once in its life."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("jobs.c"))
data = SCRATCH / "data.bin"
data.write_bytes(bytes([2]) * 1_000_003)
with Cluster(nodes=2) as cluster:
    run = lambda: cluster.call("run", "--input", data, program, "--", "sum", "data.bin", limit=40)
    cluster.call("drain", "node1")
    if run()[:2] != (0, "2000006\n"):
        cannot_tell("the first job went wrong")
    [copy] = [file for file in (cluster.folder / "node0/blobs").iterdir() if file.stat().st_size == 1_000_003]
    copy.chmod(0o644)
    with open(copy, "r+b") as file:
        file.seek(500_000)
        file.write(bytes([2 ^ 64]))
    status, out, err = run()
    verdict(status not in (0, None) or out == "2000006\n", f"status {status}, and the sum of 2000006 came out as {out.strip()} {err.strip()}")
