#!/usr/bin/env python3
"""The leader is left without its followers, and the nodes get SIGTERM, one a little before the others. The leader orders moves that it can
never record. Those threads too must be checkpointed before the nodes have gone."""
import time

from last_states import RANKS, count_copies, program
from rig import Cluster, cannot_tell, until, verdict

cluster = Cluster(nodes=3, heads=3)
for name, words in cluster.commands.items():
    if not name.startswith("etcd"):
        words += ["--drain-timeout", "20s"] if name in cluster.nodes else ["--lease", "30s"]


def last_term(head):
    return max((int(line.split("leading in term ")[1].split(",")[0]) for line in cluster.log(f"head{head}").splitlines() if "leading in term " in line), default=0)


with cluster:
    job = cluster.detach("-n", RANKS, "--recovery", "thread", program, "--", "thread")
    until(lambda: cluster.call("logs", job)[1].count("ready") == RANKS, 60) or cannot_tell("the job did not start")
    time.sleep(6)
    leader = max(range(3), key=last_term)
    cluster.kill(*(f"{kind}{head}" for head in range(3) if head != leader for kind in ("head", "etcd")))
    first, *others = cluster.nodes
    cluster.running[first].terminate()
    time.sleep(2)
    for node in others:
        cluster.running[node].terminate()
    for node in cluster.nodes:
        cluster.running[node].wait()
    copies = count_copies(cluster, ["thread"])
    verdict(min(copies) >= 2, f"the ranks' last states have {copies} copies")
