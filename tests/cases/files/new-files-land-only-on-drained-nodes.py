#!/usr/bin/env python3
# Needs root.
"""The operator drains two of four nodes, to retire them. The disks of the two that stay are nearly full. A job then writes a large file.
It should get ENOSPC, or wait and say why, or else its file should outlive the drained nodes, any number of which may be switched off together. The job
succeeds, with both copies of most of its file on the drained nodes, and `health` is content. When they are retired, the file is lost (M3, M4).

CONTROL=1 gives the two that stay room for the file."""
# Expected to fail.
import os
import subprocess
from contextlib import ExitStack

from file_steps import await_state, fetches_whole, info, start
from rig import Cluster, cannot_tell, verdict

cluster = Cluster(nodes=4, cpus=1)
staying, retired = cluster.nodes[:2], cluster.nodes[2:]
with ExitStack() as stack:
    for node in staying:
        (cluster.folder / node).mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={400 if os.environ.get('CONTROL') else 80}m", "tmpfs", cluster.folder / node], check=True)
        stack.callback(subprocess.run, ["umount", "-l", cluster.folder / node], check=False)
    stack.enter_context(cluster)
    all(cluster.call("drain", node)[0] == 0 for node in retired) or cannot_tell("a drain failed")
    job = start(cluster, "write out 200", "--memory", "32MiB")
    status = cluster.call("wait", job, limit=90)[0]
    status is not None or verdict(info(cluster, job)["waiting"], f"the job waits for {info(cluster, job)['waiting']}")
    status == 0 or verdict("No space left" in cluster.call("logs", job)[2], f"the job had status {status}")
    health = cluster.call("health", "--wait")[0]
    cluster.kill(*retired)
    for node in retired:
        cluster.wipe(node)
    await_state(cluster, "down", *retired)
    for node in retired:
        cluster.call("forget", node, "--force")
    is_whole, said = fetches_whole(cluster, job, 200)
    verdict(is_whole, f"the job succeeded, and `health` had status {health}; without the drained nodes, {said}")
