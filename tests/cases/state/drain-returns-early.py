#!/usr/bin/env python3
# Expected to fail.
"""`tidewater drain NODE` should return only when the node can be stopped with no thread restarted.
It returns as soon as a large thread has been released, while the node still has the only copy of the pages that follow.
Stopping the node then throws the thread back to its last checkpoint."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("hot.c"))
cluster = Cluster(nodes=3)
for name in cluster.nodes:
    cluster.commands[name] += ["--link", "400Mbit"]
with cluster:
    job = cluster.detach(program, "--", 300)
    until(lambda: "pass 5" in cluster.call("logs", job)[1], 30) or cannot_tell("the job did not start")
    source = cluster.listing("threads", job)[0]["node"]
    began = time.time()
    status, out, err = cluster.call("drain", source, limit=90)
    if status != 0:
        cannot_tell(f"the drain failed: {err}")
    print(f"the drain returned after {time.time() - began:.1f} s, and `health` exits {cluster.call('health')[0]}")
    time.sleep(float(os.environ.get("LINGER", 0)))  # LINGER=20 is the control.
    cluster.running[source].terminate()
    time.sleep(8)
    restored = sum(node["counters"]["threads_restored"] for node in cluster.listing("nodes"))
    verdict(restored == 0, f"{restored} threads were restarted when the drained node was stopped")
