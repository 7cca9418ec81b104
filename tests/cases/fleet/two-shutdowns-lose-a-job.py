#!/usr/bin/env python3
"""Two of five machines, which have both copies of a rank, are told to shut down together as spot machines are: SIGTERM, 30 s of grace, and then the
disk is gone. No thread may be restored. Once the nodes are started again they take threads, unless an operator had drained them too."""
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import Cluster, build, cannot_tell, until, verdict

program = build(Path(__file__).with_name("ring.c"))
with Cluster(nodes=5) as cluster:
    right = cluster.call("run", "-n", 8, program, "--", 800, 0)[1]
    job = cluster.detach("-n", 8, "--checkpoint-every", "2s", program, "--", 800, 20)
    until(lambda: "\n250 " in cluster.call("logs", job)[1], 60) or cannot_tell("the job does not run")
    leaving = cluster.listing("threads", job)[0]["holders"]
    len(leaving) == 2 or cannot_tell("the job has no checkpoint")
    began = time.time()
    for name in leaving:
        cluster.running[name].terminate()
    until(lambda: all(cluster.running[name].poll() == 0 for name in leaving), 30) or verdict(False, "the nodes had not left after 30 s")
    took = time.time() - began
    cluster.kill(*leaving)
    for name in leaving:
        cluster.wipe(name)
    status, _, err = cluster.call("wait", job, limit=60)
    restored = sum(it["counters"]["threads_restored"] for it in cluster.listing("nodes"))
    if status != 0 or restored or cluster.call("logs", job)[1] != right:
        verdict(False, f"the job had status {status}, and {restored} threads were restored. {err.strip()}")

    drained = next(name for name in cluster.nodes if name not in leaving)
    cluster.call("drain", drained)
    cluster.running[drained].terminate()
    cluster.running.pop(drained).wait()
    cluster.kill("head0")
    cluster.start("head0", drained, *leaving)
    until(lambda: sum(it["state"] != "down" for it in cluster.listing("nodes")) == 5, 30)
    states = {it["name"]: it["state"] for it in cluster.listing("nodes")}
    verdict(states == dict.fromkeys(cluster.nodes, "up") | {drained: "drained"}, f"the nodes left after {took:.1f} s, and came back as {states}")
