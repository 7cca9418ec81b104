#!/usr/bin/env python3
"""On a --single-machine cluster no checkpoint ever gets a second copy. `health --wait` must say so, and not wait for one."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import Cluster, build, cannot_tell, until, verdict

program, cluster = build(Path(__file__).with_name("held.c")), Cluster(nodes=1)
cluster.commands["node0"].append("--single-machine")
with cluster:
    cluster.call("tenant", "set", "default", "--max-memory", "128MiB")
    job = cluster.detach(program, "--", "layers")
    if not until(lambda: "at the barrier" in cluster.call("logs", job)[1], 60):
        cannot_tell("the job took no checkpoint")
    status, out, _ = cluster.call("health", "--wait", limit=20)
    verdict(status == 1 and "--single-machine" in out, f"health --wait had status {status}: {out.splitlines()[:1]}")
