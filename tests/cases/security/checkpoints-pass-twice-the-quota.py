#!/usr/bin/env python3
"""Twelve ranks take turns at one buffer of 50 MiB under a quota of 64 MiB. Each checkpoints while it has the buffer, and needs the later ranks before it frees it.
After a crash the job must end, so those checkpoints must not all be needed at once.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("relay.c"))
with Cluster(nodes=2) as cluster:
    cluster.call("tenant", "set", "default", "--max-memory", "64MiB")
    job = cluster.detach("-n", 12, "--recovery", "thread", "--checkpoint-every", "never", program, "--", 50)
    until(lambda: "all have had their turn" in cluster.call("logs", job)[1], 60) or cannot_tell("the ranks did not all get their buffer")
    cluster.kill(*cluster.nodes)
    cluster.start(*cluster.nodes)
    status, _, err = cluster.call("wait", job, limit=30)
    running = sum(thread["state"] != "restoring" for thread in cluster.listing("threads", job))
    verdict(status == 0, f"{'it still waited after 30 s' if status is None else 'status ' + str(status)}, with {running} ranks restored. {err.strip()}")
