#!/usr/bin/env python3
"""A node's copy of a program is damaged under its job, and the node dies before it would next read that copy back. The job must succeed with the right sum."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("constant-table.c"))
with Cluster(nodes=3) as cluster:
    time.sleep(15)  # A node reads its files back most often just after it starts.
    job = cluster.detach("--checkpoint-every", "1s", program)
    until(lambda: cluster.call("logs", job)[1], 60) or cannot_tell("the job did not start")
    node = cluster.listing("threads", job)[0]["node"]
    [copy] = [it for it in (cluster.folder / node / "blobs").iterdir() if it.stat().st_size == program.stat().st_size]
    copy.chmod(0o644)
    with open(copy, "r+b") as file:
        file.seek(program.read_bytes().index(bytes([2]) * 1_000_003) + 500_000)
        file.write(bytes([2 ^ 64]))
    time.sleep(6)
    cluster.kill(node)
    status, out = cluster.call("wait", job)[0], cluster.call("logs", job)[1]
    verdict((status, out) == (0, "started\n2000006\n"), f"status {status}, and the sum of 2000006 came out as {out.split()[-1]}")
