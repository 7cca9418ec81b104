#!/usr/bin/env python3
# Runs alone.
"""An MPI job has about 30 s of work, and default settings. Each time that it has run for 12 s, one of its nodes restarts. It should end within eight such turns,
which is about three times its work. An argument gives a value for --checkpoint-every."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import Cluster, build, verdict

program = build(Path(__file__).with_name("computing-ring.c"))
with Cluster(nodes=3) as cluster:
    job = cluster.detach("-n", 2, *(["--checkpoint-every", sys.argv[1]] if sys.argv[1:] else []), program, "--", 1200, 1, "compute")
    reached = []
    for turn in range(8):
        if (status := cluster.call("wait", job, limit=12)[0]) is not None:
            break
        reached.append(50 * len(cluster.call("logs", job)[1].splitlines()))
        used = sorted({it["node"] for it in cluster.listing("threads", job) if it["node"]}) or cluster.nodes
        cluster.kill(node := used[turn % len(used)])
        cluster.start(node)
        cluster.call("health", "--wait")
    verdict(status == 0, f"the job {'has not ended' if status is None else f'ended with {status}'}. Of 1200 steps, it had reached {reached} before each restart")
