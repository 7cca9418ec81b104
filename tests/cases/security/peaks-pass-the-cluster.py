#!/usr/bin/env python3
"""Twelve ranks with no quota take turns at one buffer of 180 MiB, on two nodes that hold only one each. Each checkpoints while it has the buffer, and needs the later
ranks before it frees it. They are moved all the while. No rank may be refused, and the job must end after a crash, with either kind of recovery.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("relay.c"))
ends = {}
for recovery in "thread", "job":
    with Cluster(nodes=2, memory="320MiB") as cluster:
        job = cluster.detach("-n", 12, "--recovery", recovery, "--checkpoint-every", "never", program, "--", 180)
        moves, deadline = 0, time.time() + 90
        while "all have had their turn" not in cluster.call("logs", job)[1]:
            if time.time() > deadline or cluster.listing("jobs")[0]["ended_at"]:
                verdict(False, f"with recovery by {recovery} the ranks did not all get their buffer: {cluster.call('logs', job)[2]}")
            cluster.call("move", job, "--rank", moves % 12, "--to", cluster.nodes[moves // 12 % 2], limit=10)
            moves += 1
        cluster.kill(*cluster.nodes)
        cluster.start(*cluster.nodes)
        ends[recovery] = cluster.call("wait", job, limit=90)[0]
verdict(all(status == 0 for status in ends.values()), f"each job's status: {ends}")
