#!/usr/bin/env python3
"""A node is told to stop, and no other has room for its thread, which has never been checkpointed. The thread must be saved before the node goes."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import Cluster, build, cannot_tell, until, verdict

program = build(Path(__file__).with_name("counter.c"))
with Cluster(nodes=3, memory="320MiB") as cluster:
    job = cluster.detach("-n", 3, "--checkpoint-every", "never", program)
    until(lambda: cluster.call("logs", job)[1].count("started") == 3, 60) or cannot_tell("the job did not start")
    node = cluster.listing("threads", job)[0]["node"]
    cluster.running[node].terminate()
    until(lambda: cluster.running[node].poll() == 0, 25) or verdict(False, "the node had not left after 25 s")
    holders = cluster.listing("threads", job)[0]["holders"]
    cluster.kill(node)
    cluster.wipe(node)
    cluster.start(node)
    status = cluster.call("wait", job, limit=90)[0]
    restored = sum(it["counters"]["threads_restored"] for it in cluster.listing("nodes"))
    is_right = cluster.call("logs", job)[1].count("11175\n") == 3
    verdict(status == 0 and is_right and restored > 0 and node not in holders, f"{node} left copies on {holders}, {restored} threads were restored, and the job had status {status}")
