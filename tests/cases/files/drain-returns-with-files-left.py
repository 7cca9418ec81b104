#!/usr/bin/env python3
"""The operator drains the two nodes that have a finished job's large file, to retire them. While the file is being copied, both are
silent for six seconds, as when their switch restarts. `drain` should go on waiting, or fail. Both commands return 0, though no other node has
the file. The nodes come back, are switched off together as a drain permits, and the file is lost (M3, M4).

CONTROL=1 leaves out the silence."""
# Expected to fail.
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from file_steps import await_state, fetches_whole, finish, replicas
from rig import Cluster, verdict

cluster = Cluster(nodes=4, cpus=1)
for node in cluster.nodes:
    cluster.commands[node] += ["--link", "40Mbit"]
with cluster, ThreadPoolExecutor() as pool:
    job = finish(cluster, "write out 60", "--memory", "16MiB")
    retired = replicas(cluster)
    drains = [pool.submit(cluster.call, "drain", node, limit=130) for node in retired]
    time.sleep(1)
    if not os.environ.get("CONTROL"):
        cluster.signal(signal.SIGSTOP, *retired)
        time.sleep(6)
        cluster.signal(signal.SIGCONT, *retired)
    time.sleep(2)
    said = [it.result() for it in drains]
    if any(status != 0 for status, _, _ in said):
        said = [cluster.call("drain", node, limit=100) for node in retired]
    cluster.kill(*retired)
    await_state(cluster, "down", *retired)
    for node in retired:
        cluster.call("forget", node, "--force")
    is_whole, fetched = fetches_whole(cluster, job, 60)
    verdict(is_whole, f"the drains gave {said}; without those nodes, {fetched}")
