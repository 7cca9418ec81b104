"""A job computes for five seconds on 24 machines, and then sleeps. One machine is drained. Each disk has room for eight times its even part of the checkpoints.

No disk should fill while the others are nearly empty.
With CONTROL=1 no machine is drained.
"""
# Needs root.
import os
import shutil
import subprocess
import time
from pathlib import Path

import own_spaces  # noqa: F401
from rig import Cluster, build, cannot_tell, verdict

NODES, EACH, KIB, DISK_MIB = 24, 10, 1024, 160
doze = build(Path(__file__).with_name("doze.c"))
cluster = Cluster(nodes=NODES, cpus=0.1)
for name in cluster.nodes:
    (cluster.folder / name).mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK_MIB}m", name, cluster.folder / name], check=True)
used_mib = lambda: [shutil.disk_usage(cluster.folder / name).used >> 20 for name in cluster.nodes]
with cluster:
    cluster.detach("-n", NODES * EACH, "--checkpoint-every", "25s", doze, "--", KIB, 5)
    time.sleep(15)
    if not os.environ.get("CONTROL"):
        cluster.call("drain", "node23", limit=10)
    for _ in range(6):
        time.sleep(5)
        print("MiB on each disk:", used_mib(), flush=True)
    used = sorted(used_mib())
    if sum(used) < NODES * EACH * KIB >> 10:
        cannot_tell("the checkpoints were not taken")
    verdict(used[-1] < 0.8 * DISK_MIB, f"the fullest disk has {used[-1]} MiB of {DISK_MIB}, and the median {used[NODES // 2]}")
