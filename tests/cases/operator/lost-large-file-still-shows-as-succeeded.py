#!/usr/bin/env python3
"""A job with a large file has succeeded. Both nodes that hold the file lose their disks, and `health` says that it is lost.

OPERATIONS says that a job whose output is lost shows as `failed`, and that `wait` says so at once (O3). This one still shows as `succeeded`, and `wait`
returns 0 with no word. With CONTROL=1 only one disk is lost, so nothing is lost and the job should still show as succeeded.
"""
# Expected to fail.
from operator_rig import CONTROL, finished_job, wait_until_up
from rig import Cluster, cannot_tell, until, verdict

with Cluster(nodes=2) as cluster:
    job = finished_job(cluster, 64)
    victims = cluster.nodes[:1] if CONTROL else cluster.nodes
    cluster.kill(*victims)
    for name in victims:
        cluster.wipe(name)
    cluster.start(*victims)
    wait_until_up(cluster, *victims)
    status, out, _ = cluster.call("health", "--wait")
    status == (0 if CONTROL else 2) or cannot_tell(f"`health` has status {status}: {out}")
    right = ("succeeded", 0) if CONTROL else ("failed", 125)

    def shown():
        return cluster.listing("jobs")[0]["state"], cluster.call("wait", job)[0]

    until(lambda: shown() == right, 20)
    verdict(shown() == right, f"`health` has status {status}, and the job's state and the status of `wait` are {shown()}")
