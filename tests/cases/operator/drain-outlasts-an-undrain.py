#!/usr/bin/env python3
"""A drain waits for a large file to be copied to a paused node, and somebody undrains its node: once while the command waits for a reply, and once between two of
its requests. `drain` must fail, and the node must stay undrained."""
import os
import signal
import subprocess
import time

from operator_rig import finished_job, nodes_with_volumes, states
from rig import BIN, Cluster, cannot_tell, until, verdict

cluster = Cluster(nodes=3)
cluster.commands["head0"] += ["--lease", "60s"]
with cluster:
    finished_job(cluster, 48)
    holders = nodes_with_volumes(cluster)
    cluster.signal(signal.SIGSTOP, *set(cluster.nodes) - set(holders))
    for is_between in False, True:
        drain = subprocess.Popen([BIN, "drain", holders[0]], env=os.environ | {"TIDEWATER_CONFIG": str(cluster.config)})
        until(lambda: states(cluster)[holders[0]] == "draining", 20) or cannot_tell("the drain did not wait")
        time.sleep(0.5)
        if is_between:
            drain.send_signal(signal.SIGSTOP)
            time.sleep(3)
        cluster.call("undrain", holders[0])
        drain.send_signal(signal.SIGCONT)
        until(lambda drain=drain: drain.poll() is not None, 10)
        outcome = drain.poll(), states(cluster)[holders[0]]
        drain.kill()
        outcome == (125, "up") or verdict(False, f"the drain's status and the node's state are {outcome}")
    verdict(True, "the drain failed both times, and the node stayed up")
