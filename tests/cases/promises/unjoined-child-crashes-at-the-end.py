#!/usr/bin/env python3
"""A child prints its results and tells its parent, which exits without joining it. The child's node dies while no output can be stored.
The job must succeed with every line, as it does with no crash."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

LINES = 2000
program = build(Path(__file__).with_name("child-reports.c"))
with Cluster(nodes=3, heads=3) as cluster:
    job = cluster.detach("--checkpoint-every", "never", program)
    threads = lambda: cluster.listing("threads", job)
    until(lambda: [it["state"] for it in threads()] == ["running"] * 2, 60) or cannot_tell("the child did not start")
    home = threads()[1]["node"]
    away, last = (node for node in cluster.nodes if node != home)
    cluster.call("move", job, "--to", away)
    time.sleep(1)
    # No output can be stored while the other controllers are down.
    others = [name for name in ("head0", "head1", "head2") if "job admitted" not in cluster.log(name)]
    cluster.kill(*others)
    cluster.call("move", job, "--to", last)
    # If the child's message is not held back, the parent exits in this time.
    until(lambda: any("it is ending" in (it["waiting"] or "") for it in cluster.listing("jobs")), 5)
    cluster.kill(last)
    cluster.start(*others, last)

    def ends_after_moves():
        """On a busy machine the child may have missed a move, and still be waiting."""
        ended = cluster.call("wait", job, limit=10)[0] is not None
        for node in [] if ended else cluster.nodes:
            cluster.call("move", job, "--to", node, limit=10)
        return ended

    until(ends_after_moves, 50)
    status, _, err = cluster.call("wait", job, limit=10)
    lines = len(cluster.call("logs", job)[1].splitlines())
    verdict((status, lines) == (0, LINES), f"status {status}, with {lines} of {LINES} lines. {err.strip().splitlines()[-1:]}")
