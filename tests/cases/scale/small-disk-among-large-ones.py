"""Jobs come one at a time, are saved and sleep. One of four machines has a disk too small for its even part of the copies.

Copies go where there is room, so that disk should not fill.
"""
# Needs root.
import shutil
import subprocess
from pathlib import Path

import own_spaces  # noqa: F401
from rig import Cluster, build, cannot_tell, until, verdict

JOBS, THREADS, KIB, DISKS_MIB = 16, 4, 2048, [64, 400, 400, 400]
doze = build(Path(__file__).with_name("doze.c"))
cluster = Cluster(nodes=len(DISKS_MIB), cpus=0.5)
for name, mib in zip(cluster.nodes, DISKS_MIB):
    (cluster.folder / name).mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={mib}m", name, cluster.folder / name], check=True)


def used_mib():
    return [shutil.disk_usage(cluster.folder / name).used >> 20 for name in cluster.nodes]


def have_reported_since(before):
    now = {node["name"]: node["reported_at"] for node in cluster.listing("nodes")}
    return all(now.get(node["name"], 0) > node["reported_at"] for node in before)


with cluster:
    for job in range(1, JOBS + 1):
        cluster.detach("-n", THREADS, "--checkpoint-every", "1s", doze, "--", KIB, 0)
        if not until(lambda job=job: sum(used_mib()) >= 2 * job * THREADS * KIB >> 10, 60):
            cannot_tell(f"job {job} was not saved")
        # One round of reports tells the leader of the disks, and the next tells the nodes.
        for _ in range(2):
            before = cluster.listing("nodes")
            until(lambda before=before: have_reported_since(before), 30)
    used = used_mib()
    verdict(used[0] < 0.75 * DISKS_MIB[0], f"the disks have {used} MiB of {DISKS_MIB}")
