#!/usr/bin/env python3
"""A rank with a file is lost, and its job is cancelled once. The reply to that is lost, or every node is down at the time.
Neither may make the job give up the replay: the whole file must be fetched."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *
from relay import relayed
from threading import Thread

program = build(Path(__file__).with_name("files-made-from-mail.c"))
whole, wrong = "".join(f"{number}\n" for number in range(99)), []

for fault in "a lost reply", "a blackout":
    with Cluster(nodes=3) as cluster:
        job = cluster.detach("-n", 2, "--recovery", "thread", "--checkpoint-every", "never", program)
        until(lambda: "waiting" in cluster.call("logs", job)[1], 60) or cannot_tell("the job did not start")
        is_ending = lambda: any("it is ending" in (it["waiting"] or "") for it in cluster.listing("jobs"))
        if fault == "a lost reply":
            homes = {thread["rank"]: thread["node"] for thread in cluster.listing("threads", job)}
            victim = next(node for node in cluster.nodes if node != homes[1])
            cluster.call("move", job, "--rank", 0, "--to", victim)
            cluster.kill(victim)
            once = [True]
            cluster.call("cancel", job, config=relayed(cluster, lambda: once and is_ending() and once.pop()))
        else:
            cluster.kill(*cluster.nodes)
            until(lambda: all(node["state"] == "down" for node in cluster.listing("nodes")), 60)
            Thread(target=cluster.call, args=("cancel", job), daemon=True).start()
            time.sleep(4)
            cluster.start(*cluster.nodes)
        ended, result = cluster.call("wait", job)[0], SCRATCH / job / "result"
        fetched = cluster.call("fetch", job, "--output-dir", result.parent)[0]
        if (ended, fetched) != (130, 0) or not result.exists() or result.read_text() != whole:
            wrong.append(f"after {fault} the job had status {ended}, and fetch had {fetched}")
verdict(not wrong, "; ".join(wrong) or "the file was whole")
