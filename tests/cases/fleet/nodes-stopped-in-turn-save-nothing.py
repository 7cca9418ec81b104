#!/usr/bin/env python3
"""The nodes get SIGTERM one after another, each once the last has exited. In a second cluster they get it together, with only a follower left of three heads.
Either way, every thread must be checkpointed before the nodes have gone."""
import time

from last_states import RANKS, count_copies, program
from rig import Cluster, cannot_tell, until, verdict

for in_turn in True, False:
    cluster = Cluster(nodes=3, heads=1 if in_turn else 3)
    for name, words in cluster.commands.items():
        if not in_turn and not name.startswith("etcd"):
            words += ["--drain-timeout" if name in cluster.nodes else "--lease", "15s"]
    with cluster:
        ways = ["thread", "job"] if in_turn else ["thread"]
        for job in [cluster.detach("-n", RANKS, "--recovery", way, program, "--", way) for way in ways]:
            until(lambda job=job, cluster=cluster: cluster.call("logs", job)[1].count("ready") == RANKS, 60) or cannot_tell("a job did not start")
        time.sleep(5)
        in_turn or cluster.kill("head0", "etcd0", "head1", "etcd1")
        for node in cluster.nodes:
            cluster.running[node].terminate()
            in_turn and cluster.running[node].wait()
        for node in cluster.nodes:
            cluster.running[node].wait()
        copies = count_copies(cluster, ways)
        min(copies) >= 2 or verdict(False, f"{'in turn' if in_turn else 'with no leader'}, the ranks' last states have {copies} copies")
verdict(True, "every thread was saved twice before the nodes had gone")
