#!/usr/bin/env python3
"""While one thread of 600 MiB waits for a node that is down, its tenant runs jobs of 200 MiB, one after another, under a quota of 2 GiB. All must end.

With an argument, the node stays up.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("lost-thread-holds-up-its-tenant.c"))
cluster = Cluster(nodes=4, memory="600MiB")
cluster.commands["node3"][-1] = "2GiB"
with cluster:
    cluster.call("tenant", "set", "default", "--max-memory", "2GiB")
    large = cluster.detach(program, "--", 600, 1000, 1)
    until(lambda: "saved" in cluster.call("logs", large)[1], 30) or cannot_tell("the large job did not start")
    if not sys.argv[1:]:
        cluster.kill("node3")
        until(lambda: any(it["waiting"] for it in cluster.listing("jobs")), 30) or cannot_tell("the large job does not wait")
    for ended in range(12):
        status, out, err = cluster.call("run", program, "--", 200, 0, 1, limit=30)
        if status != 0 or "granted" not in out:
            verdict(False, f"after {ended} jobs had ended, the next had status {status} (None is a hang). {err.strip()}")
    verdict(True, "all 12 jobs ended")
