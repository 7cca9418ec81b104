#!/usr/bin/env python3
"""A child prints its result with no newline and tells its parent, which exits without joining it. The child's node dies before that is stored.
The job must succeed with the result, as it does with no crash."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("lost-at-the-end.c"))
with Cluster(nodes=3, heads=3) as cluster:
    job = cluster.detach("--checkpoint-every", "never", program, "--", "child")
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
    until(lambda: "it is ending" in (cluster.listing("jobs")[0]["waiting"] or ""), 60) or cannot_tell("the parent did not exit")
    cluster.kill(last)
    cluster.start(*others, last)
    status, _, err = cluster.call("wait", job)
    out = cluster.call("logs", job)[1]
    verdict((status, out.strip()) == (0, "42"), f"status {status}, with the output {out!r}. {err.strip().splitlines()[-1:]}")
