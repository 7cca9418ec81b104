#!/usr/bin/env python3
"""A node is paused with a lease of 12 s, and its controller restarts with a lease of 2 s. The node's thread must not be restored within the longer lease."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

LEASE_S = 12
program = build(Path(__file__).with_name("outlast.c"))
cluster = Cluster(nodes=3)
cluster.commands["head0"] += ["--lease", f"{LEASE_S}s"]
with cluster:
    job = cluster.detach(program)
    threads = lambda: cluster.listing("threads", job)
    running = lambda: [it for it in threads() if it["state"] == "running"]
    until(running, 60) or cannot_tell("the job did not start")
    # After the administrator's move, the planner leaves the thread where it is.
    node = "node0"
    cluster.call("move", job, "--to", node)[0] == 0 or cannot_tell("the thread did not move")
    # A heartbeat may have renewed the lease at this moment.
    paused_at = time.monotonic()
    cluster.signal(signal.SIGSTOP, node)
    cluster.kill("head0")
    cluster.commands["head0"][-1] = "2s"
    cluster.start("head0")
    restored = until(lambda: any(it["node"] != node for it in running()), 90)
    waited_s = time.monotonic() - paused_at
    verdict(restored and waited_s > LEASE_S, f"the thread was {'restored' if restored else 'still not restored'} after {waited_s:.1f} s")
