#!/usr/bin/env python3
"""A child prints and tells its parent, which exits without a join. The controller is paused just then, and the child's node is killed
before it wakes. The job must succeed with all the child's lines."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("leftovers.c"))
with Cluster(nodes=3) as cluster:
    job = cluster.detach(program, "--", "ask", 6)
    end = int(until(lambda: cluster.call("logs", job)[1].split(), 120)[0])
    # On a busy machine the job may have ended by now, and must be right all the same.
    for victim in [thread["node"] for thread in cluster.listing("threads", job) if thread["rank"] is None]:
        cluster.call("move", job, "--rank", 0, "--to", next(node for node in cluster.nodes if node != victim))
        time.sleep(max(0, end - 0.3 - time.time()))
        cluster.signal(signal.SIGSTOP, "head0")
        time.sleep(1.2)
        cluster.kill(victim)
        cluster.signal(signal.SIGCONT, "head0")
    status, _, err = cluster.call("wait", job, limit=120)
    lines = cluster.call("logs", job)[1].splitlines()[1:]
    verdict((status, lines) == (0, [f"line {it}" for it in range(100)]), f"the status was {status}, with {len(lines)} of 100 lines. {err.strip()}")
