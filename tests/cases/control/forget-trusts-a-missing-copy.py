#!/usr/bin/env python3
"""Both holders of a checkpoint die. One comes back with a disk from before the job began, so it has no copy at all. `forget` must refuse the other, and the
job must finish when that is back. With the argument `control`, `forget` is not tried."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("jobs.c"))
with Cluster(nodes=2) as cluster:
    cluster.kill("node0")
    shutil.copytree(cluster.folder / "node0", SCRATCH / "old")
    cluster.start("node0")
    job = cluster.detach("--recovery", "thread", program, "--", "tick", 100)
    until(lambda: "tick 12" in cluster.call("logs", job)[1], 60) or cannot_tell("the job did not start")
    cluster.kill("node0", "node1")
    cluster.wipe("node0")
    shutil.copytree(SCRATCH / "old", cluster.folder / "node0")
    cluster.start("node0")
    is_waiting = lambda: any("node1" in (it["waiting"] or "") and "node0" not in it["waiting"] for it in cluster.listing("jobs"))
    is_up = lambda: [it["state"] for it in cluster.listing("nodes")] == ["up", "down"]
    until(lambda: is_waiting() and is_up(), 40) or cannot_tell("the job does not wait for the node that is down")
    forgot = None if sys.argv[1:] else cluster.call("forget", "node1")[0]
    cluster.start("node1")
    status, _, err = cluster.call("wait", job, limit=60)
    verdict(forgot != 0 and status == 0, f"`forget` had status {forgot}, and the job {status}. {err.strip()}")
