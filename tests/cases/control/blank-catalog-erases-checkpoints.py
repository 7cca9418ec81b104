#!/usr/bin/env python3
"""The only controller is started once on an empty folder, as when its disk is not mounted yet, and then again on its own, unharmed one.
The nodes join the blank controller, which does not know the job. They must keep its checkpoints, through a restart too, and the job must carry on from them."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("jobs.c"))
with Cluster(nodes=3) as cluster:
    job = cluster.detach("-n", 2, "--recovery", "thread", program, "--", "tick", 100)
    if not until(lambda: cluster.call("logs", job)[1].count("tick 30\n") == 2, 60):
        cannot_tell("the job did not start")
    cluster.kill("head0")
    disk, aside = cluster.folder / "head0", cluster.folder / "unmounted"
    disk.rename(aside)
    cluster.start("head0")
    time.sleep(8)
    cluster.kill(*cluster.nodes)
    cluster.start(*cluster.nodes)
    time.sleep(8)
    cluster.kill("head0")
    cluster.wipe("head0")
    aside.rename(disk)
    cluster.start("head0")
    status, _, err = cluster.call("wait", job, limit=70)
    lines = sorted(cluster.call("logs", job)[1].splitlines())
    right = lines == sorted(2 * [f"tick {n}" for n in range(100)])
    verdict(status == 0 and right, f"status {status}, {len(lines)} of 200 lines; {err.strip()}")
