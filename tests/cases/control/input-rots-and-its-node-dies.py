#!/usr/bin/env python3
"""A job reads a damaged copy of its input, and the node dies before it would next read that copy back. The job must succeed with the right sum."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("late-sum.c"))
data = SCRATCH / "data.bin"
data.write_bytes(bytes([2]) * 1_000_003)
with Cluster(nodes=3) as cluster:
    time.sleep(15)  # A node reads its files back most often just after it starts.
    job = cluster.detach("--input", data, "--checkpoint-every", "1s", program, "--", 8)
    until(lambda: cluster.call("logs", job)[1], 60) or cannot_tell("the job did not start")
    node = cluster.listing("threads", job)[0]["node"]
    [copy] = [file for file in (cluster.folder / node / "blobs").iterdir() if file.stat().st_size == 1_000_003]
    copy.chmod(0o644)
    with open(copy, "r+b") as file:
        file.write(bytes([2 ^ 64]))
    time.sleep(6)
    cluster.kill(node)
    status, out = cluster.call("wait", job)[0], cluster.call("logs", job)[1]
    verdict((status, out) == (0, "started\n2000006\n"), f"status {status}, and the sum of 2000006 came out as {out.split()[-1]}")
