#!/usr/bin/env python3
"""During a rolling restart, while one of two nodes is drained, a user submits with `--queue` a job that needs both.

Only a job that could never fit should be refused (Q1), and this one should start after `undrain`, as it does if that node is down instead. It is refused,
with the advice to add nodes. With CONTROL=1 the node has crashed, and is not drained.
"""
# Expected to fail.
from operator_rig import CONTROL, big_result, states
from rig import Cluster, cannot_tell, until, verdict

program = big_result()
with Cluster(nodes=2, memory="1GiB") as cluster:
    if CONTROL:
        cluster.kill("node1")
        until(lambda: states(cluster)["node1"] == "down", 30) or cannot_tell("the node stayed up")
    else:
        cluster.call("drain", "node1")[0] == 0 or cannot_tell("the drain failed")
    status, job, err = cluster.call("run", "--detach", "--queue", "-n", 2, "--reserve", "600MiB", program, "--", 1, 0)
    if status != 0:
        verdict(False, f"the job was refused: {err.strip()}")
    cluster.start("node1") if CONTROL else cluster.call("undrain", "node1")
    status, _, err = cluster.call("wait", job.strip())
    verdict(status == 0, f"with the node back, the job has status {status}")
