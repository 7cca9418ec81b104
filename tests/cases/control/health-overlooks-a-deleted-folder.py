#!/usr/bin/env python3
"""A member's folder is deleted while it runs: a lone controller's, one of three controllers', or that of a node which holds a checkpoint. `health` must fail."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import Cluster, build, cannot_tell, until, verdict

program = build(Path(__file__).with_name("jobs.c"))
for heads, victim in (1, "head0"), (3, "head1"), (1, "node0"):
    with Cluster(nodes=2, heads=heads) as cluster:
        if victim == "node0":
            job = cluster.detach("--checkpoint-every", "never", program, "--", "file-and-wait", 1)
            until(lambda job=job: "written" in cluster.call("logs", job)[1], 60) or cannot_tell("the job did not start")
        cluster.call("health", "--wait")[0] == 0 or cannot_tell("the cluster was never healthy")
        cluster.wipe(victim)
        if not until(lambda: cluster.call("health")[0] == 1, 15):
            verdict(False, f"with {heads} controllers, `health` overlooks that the folder of {victim} is gone")
verdict(True, "`health` failed each time")
