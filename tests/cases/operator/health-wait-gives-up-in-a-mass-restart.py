#!/usr/bin/env python3
"""Every node declares a rack, and all of them reboot while `health --wait --rack` waits.

It should return only once a rack may be lost, something is lost, or no wait can help, with status 0, 1 or 2 (`help health`).
Instead it fails with 125 as soon as no node is up, and says to start each with --rack. With CONTROL=1 it is asked without --rack.
"""
import threading

from operator_rig import CONTROL, finished_job
from rig import Cluster, verdict

cluster = Cluster(nodes=2)
for name in cluster.nodes:
    cluster.commands[name] += ["--rack", name]
with cluster:
    finished_job(cluster, 64)
    cluster.kill(*cluster.nodes)
    boot = threading.Timer(8, cluster.start, cluster.nodes)
    boot.start()
    status, _, err = cluster.call("health", "--wait", *([] if CONTROL else ["--rack"]))
    boot.join()
    verdict(status == 0, f"health has status {status}: {err.splitlines()[-1:]}")
