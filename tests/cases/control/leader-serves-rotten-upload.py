#!/usr/bin/env python3
"""A bit flips in the leader's copy of an input, and the other two controllers have sound ones. A job that uses it must start from those,
without waiting for the slow scrub to get there."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("jobs.c"))
data, ballast = SCRATCH / "data.bin", SCRATCH / "ballast.bin"
data.write_bytes(bytes([2]) * 1_000_003)
with open(ballast, "wb") as file:
    file.truncate(400 << 20)
with Cluster(nodes=2, heads=3) as cluster:
    # The job is refused, so these are stored, and no node has them.
    cluster.call("run", "--memory", "1", "--input", data, "--input", ballast, program, limit=90)
    cluster.call("health", "--wait")
    time.sleep(12)  # Reading back the ballast now uses up the scrub's allowance for two minutes.
    link = cluster.call("dashboard")[1]
    leader = f"head{next(i for i, url in enumerate(cluster.urls) if link.startswith(url))}"
    [copy] = [file for file in (cluster.folder / leader / "blobs").iterdir() if file.stat().st_size == 1_000_003]
    copy.chmod(0o644)
    with open(copy, "r+b") as file:
        file.write(bytes([2 if "--control" in sys.argv else 3]))
    status, out, err = cluster.call("run", "--input", data, program, "--", "sum", "data.bin", limit=45)
    verdict((status, out) == (0, "2000006\n"), f"status {status} after up to 45 s, output {out!r} {err.strip()}")
