#!/usr/bin/env python3
"""Nodes crash, and come back on each other's disks while their old leases still run. The leader admits none of them, but still takes a large
file's holders for sound. A node that has not joined must not act on what the leader says of its name, so both copies must stay."""
import time

from operator_rig import finished_job, nodes_with_volumes
from rig import Cluster, cannot_tell, until, verdict

cluster = Cluster(nodes=4)
cluster.commands["head0"] += ["--lease", "60s"]
with cluster:
    finished_job(cluster, 64)
    holders = nodes_with_volumes(cluster)
    len(holders) == 2 or cannot_tell(f"the file lies on {holders}")
    others = [name for name in cluster.nodes if name not in holders]
    time.sleep(5)  # Until then the holders may not have recorded what they have seen of the catalog, which would spare the copies.
    cluster.kill(*cluster.nodes)
    for one, other in zip(holders, others, strict=True):
        (cluster.folder / one).rename(cluster.folder / "between")
        (cluster.folder / other).rename(cluster.folder / one)
        (cluster.folder / "between").rename(cluster.folder / other)
    cluster.start(*cluster.nodes)
    until(lambda: all("is the folder of" in cluster.log(it) for it in others), 60) or cannot_tell("the nodes did not try to join")
    time.sleep(6)  # A node first looks over its files within 3 s.
    left = nodes_with_volumes(cluster)
    verdict(left == others, f"the copies were in the folders of {others}, and are now in those of {left}")
