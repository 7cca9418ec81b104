#!/usr/bin/env python3
"""`tidewater drain NODE` returns only when the node can be stopped with no thread restarted.
A large thread is released before its pages have crossed, and until then the node has the only copy of them."""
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
        verdict(False, f"the drain failed: {err}")
    cluster.running[source].send_signal(signal.SIGINT)
    print(f"the drain returned after {time.time() - began:.1f} s")
    time.sleep(8)
    restored = sum(node["counters"]["threads_restored"] for node in cluster.listing("nodes"))
    verdict(restored == 0, f"{restored} threads were restarted when the drained node was stopped")
