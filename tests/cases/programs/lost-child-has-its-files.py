#!/usr/bin/env python3
"""A child writes a file and tells its parent, which exits without a join. The child's node is killed just before that exit, or so much
sooner that the child is replaying by then. The job must succeed with the whole file, and not with that of an older checkpoint."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("lost-child.c"))
for lead_s in (0.5, 4.5):
    with Cluster(nodes=3) as cluster:
        job = cluster.detach(program, "--", 8)
        end = until(lambda: cluster.call("logs", job)[1], 120) or cannot_tell("the child did not finish")
        # On a busy machine the job may have ended by now, and must be right all the same.
        for victim in [thread["node"] for thread in cluster.listing("threads", job) if thread["rank"] is None]:
            cluster.call("move", job, "--rank", 0, "--to", next(node for node in cluster.nodes if node != victim))
            time.sleep(max(0, int(end) - lead_s - time.time()))
            cluster.kill(victim)
        status, _, err = cluster.call("wait", job, limit=120)
        cluster.call("fetch", job, "--output-dir", lead_s)
        file = SCRATCH / str(lead_s) / "result"
        text = file.read_text() if file.exists() else None
        if (status, text) != (0, "begun\ndone\n"):
            verdict(False, f"with the crash {lead_s} s before the end, the status was {status} and the file {text!r}. {err.strip()}")
verdict(True, "the file was whole both times")
