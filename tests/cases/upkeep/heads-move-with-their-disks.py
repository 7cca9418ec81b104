#!/usr/bin/env python3
"""A cluster is stopped, and two of its heads come back with their disks at new addresses, as after the restore of a backup that was taken cold.

The logs are alike, so the first two members resume, and one of those has moved. etcd must learn its new address, or the third could never join.

With CONTROL=1 the heads keep their addresses."""
from rig import Cluster, verdict
from upkeep_rig import CONTROL, await_health, is_healthy, last_words, move_heads

with Cluster(nodes=0, heads=3) as cluster:
    await_health(cluster)
    cluster.kill("head0", "head1", "head2")
    cluster.kill("etcd0", "etcd1", "etcd2")
    CONTROL or move_heads(cluster, 1, 2)
    cluster.start(*cluster.commands)
    verdict(is_healthy(cluster), f"health was asked after the move, and etcd2 says: {last_words(cluster, 'etcd2')}")
