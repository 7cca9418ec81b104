#!/usr/bin/env python3
# Needs root.
"""A backup of three heads restores the tenants, their tokens and all ended output, and a dead head may be replaced at a new address (OPERATIONS).

The backup is taken by the documented steps. Then two heads are lost, which is what a backup is for. Their replacements have the same names and
new addresses, which go into every flag and certificate. The head that was archived last has the best log, so it rebuilds etcd from data that
has its old address. The others must be able to join it.

With CONTROL=1 the replacements have the old addresses."""
import subprocess

from own_limits import keep_in_memory
from rig import SCRATCH, Cluster, missed, until, verdict
from upkeep_rig import CONTROL, await_health, is_healthy, last_words, move_heads, stop

keep_in_memory(4)
with Cluster(nodes=2, heads=3) as cluster:
    await_health(cluster)
    status = cluster.call("tenant", "add", "genomics")[0]
    job = cluster.detach("--tenant", "genomics", "echo", "--", "a result")
    (status, cluster.call("wait", job)[0]) == (0, 0) or missed("the job did not succeed")
    for index in range(3):
        await_health(cluster)
        stop(cluster, *(names := [f"head{index}", f"etcd{index}"]))
        subprocess.run(["tar", "-C", cluster.folder, "--sparse", "-cf", SCRATCH / f"{index}.tar", *names], check=True)
        cluster.start(*names)
    await_health(cluster)

    cluster.kill(*list(cluster.running))
    for name in cluster.commands:
        cluster.wipe(name)
    CONTROL or move_heads(cluster, 1, 2)
    for index in range(3):
        subprocess.run(["tar", "-C", cluster.folder, "-xf", SCRATCH / f"{index}.tar"], check=True)
        (cluster.folder / f"etcd{index}.log").unlink()
        cluster.start(f"etcd{index}", f"head{index}")
    until(lambda: cluster.call("logs", job)[1] == "a result\n", 120) or verdict(False, f"there is no output, and etcd2 says: {last_words(cluster, 'etcd2')}")
    cluster.start(*cluster.nodes)
    verdict(is_healthy(cluster), "the restored cluster has the job's output, and health was asked")
