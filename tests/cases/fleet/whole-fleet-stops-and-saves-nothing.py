#!/usr/bin/env python3
"""Every node gets SIGTERM at once, as a spot fleet may, and later they all do just after the controller has gone. No node has anywhere to drain to, but each should
checkpoint its threads before it exits, so that they repeat none of the work from before the signal. A job that recovers as a whole needs the controller for that."""
import time

from last_states import RANKS, count_copies, program
from rig import Cluster, cannot_tell, until, verdict

for ways, has_controller in (["thread", "job"], True), (["thread"], False):
    with Cluster(nodes=3) as cluster:
        for job in [cluster.detach("-n", RANKS, "--recovery", way, program, "--", way) for way in ways]:
            until(lambda job=job: cluster.call("logs", job)[1].count("ready") == RANKS, 60) or cannot_tell("a job did not start")
        time.sleep(5)
        any(count_copies(cluster, ways)) and cannot_tell("a checkpoint came by itself")
        has_controller or cluster.kill("head0")
        for node in cluster.nodes:
            cluster.running[node].terminate()
        until(lambda: all(cluster.running[node].poll() == 0 for node in cluster.nodes), 10) or verdict(False, "a node lingered")
        copies = count_copies(cluster, ways)
        min(copies) >= 2 or verdict(False, f"with{'' if has_controller else 'out'} a controller, the ranks' last states have {copies} copies")
verdict(True, "every thread was saved twice before its node left")
