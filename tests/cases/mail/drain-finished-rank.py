#!/usr/bin/env python3
# Expected to fail.
"""One rank of a job that recovers as a whole has exited, and another runs on. `tidewater drain` of the first one's node should return, as it does
for a job that recovers thread by thread. Instead it waits, without a word, for as long as the job lasts.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent))
from rig import *

HERE = Path(__file__).resolve().parent
program = build(HERE / "one-outlasts.c")
with Cluster(nodes=4) as cluster:
    for recovery in ("thread", "job"):
        job = cluster.detach("-n", 3, "--recovery", recovery, program)
        placed = until(lambda: [it["node"] for it in cluster.listing("threads", job) if it["state"] == "running"][2:], 30)
        if not placed:
            cannot_tell("the ranks did not start")
        time.sleep(3)
        status, _, err = cluster.call("drain", placed[0], limit=40)
        if status != 0 and recovery == "thread":
            cannot_tell(f"the drain fails for the other kind of recovery too: {err.strip()}")
        left = [it["state"] for it in cluster.listing("threads", job) if it["node"] == placed[0]]
        cluster.call("cancel", job)
        cluster.call("undrain", placed[0])
    verdict(status == 0, f"drain: {'it still ran after 40 s' if status is None else 'status ' + str(status)}, and the node has threads that are {left} {err.strip()}")
