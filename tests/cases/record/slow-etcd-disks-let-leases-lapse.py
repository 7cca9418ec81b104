#!/usr/bin/env python3
# Expected to fail.
"""A slow disk under etcd delays changes, and freezes no thread that needs none.

For 20 s each sync of all three members takes 600 ms, as when they share a busy disk. No member fails, but nodes' leases lapse.
CONTROL=1 leaves the disks alone.
"""
import os
import subprocess
from pathlib import Path

from rig import SCRATCH, Cluster, missed, until, verdict

subprocess.run(["gcc", "-O2", Path(__file__).with_name("slow-syncs.c"), "-o", SCRATCH / "slow-syncs"], check=True)
cluster = Cluster(nodes=2, heads=3)
for name in ["etcd0", "etcd1", "etcd2"]:
    cluster.wrappers[name] = [SCRATCH / "slow-syncs", SCRATCH / "slow"]


def lapses():
    return sum(cluster.log(node).count("the lease lapsed") for node in cluster.nodes)


with cluster:
    cluster.call("health", "--wait", limit=120)[0] == 0 or missed("the members did not all come to vote")
    before = lapses()
    if not os.environ.get("CONTROL"):
        (SCRATCH / "slow").write_text("600")
    until(lambda: lapses() > before, 20)
    (SCRATCH / "slow").write_text("0")
    cluster.call("health", "--wait", limit=120)[0] == 0 or missed("the cluster did not recover")
    verdict(lapses() == before, f"{lapses() - before} leases lapsed")
