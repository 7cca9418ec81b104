#!/usr/bin/env python3
"""A move is asked for just before its destination is drained, and its source hears of it a second late. Once `drain` has returned the node must stay empty,
so that it can be stopped with no thread restarted. With the argument `control` no move is asked for."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *
import threading

program = build(Path(__file__).with_name("hot.c"))
cluster = Cluster(nodes=3)
for name in cluster.nodes:
    cluster.commands[name] += ["--link", "400Mbit"]
with cluster:
    job = cluster.detach(program, "--", 100)
    until(lambda: "pass 5" in cluster.call("logs", job)[1], 30) or cannot_tell("the job did not start")
    place = lambda: cluster.listing("threads", job)[0]["node"]
    source = place()
    target = next(node for node in cluster.nodes if node != source)
    cluster.signal(signal.SIGSTOP, source)
    threading.Timer(1, cluster.signal, [signal.SIGCONT, source]).start()
    if not sys.argv[1:]:
        threading.Thread(target=cluster.call, args=["move", job, "--to", target], daemon=True).start()
    time.sleep(0.4)
    cluster.call("drain", target)[0] == 0 or cannot_tell("the drain failed")
    has_landed = until(lambda: place() == target, 8)
    cluster.running[target].send_signal(signal.SIGINT)
    time.sleep(6)
    restored = sum(node["counters"]["threads_restored"] for node in cluster.listing("nodes"))
    verdict(not has_landed and restored == 0, f"{int(bool(has_landed))} threads came to the drained node, and {restored} were restarted when it was stopped")
