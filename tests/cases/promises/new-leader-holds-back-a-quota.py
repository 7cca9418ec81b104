#!/usr/bin/env python3
"""While one thread waits for a node that is down, a new leader must still give its tenant, which is far within its quota, memory for other jobs.

The thread fits only on that node, and the others are empty. With an argument, the controller is not restarted.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("lost-thread-holds-up-its-tenant.c"))
cluster = Cluster(nodes=4, memory="600MiB")
cluster.commands["node3"][-1] = "2GiB"
with cluster:
    cluster.call("tenant", "set", "default", "--max-memory", "100GiB")
    large = cluster.detach(program, "--", 600, 1000, 1)
    if not until(lambda: "saved" in cluster.call("logs", large)[1], 30):
        cannot_tell("the large job did not start")
    small = cluster.detach(program, "--", 1, 12, 100)
    if cluster.call("move", small, "--to", "node0")[0] != 0:
        cannot_tell("the move failed")
    cluster.kill("node3")
    if not until(lambda: any(it["waiting"] for it in cluster.listing("jobs")), 10):
        cannot_tell("the large job does not wait")
    if not sys.argv[1:]:
        cluster.kill("head0")
        cluster.start("head0")

    status, _, _ = cluster.call("wait", small, limit=35)
    is_granted = status == 0 and "granted" in cluster.call("logs", small)[1]
    new_status, _, _ = cluster.call("run", program, "--", 1, 0, 1, limit=10)
    verdict(is_granted and new_status == 0,
            f"a running job was {'' if is_granted else 'not '}given 100 MiB, and a new one ended with status {new_status} (None is a hang)")
