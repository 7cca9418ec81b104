#!/usr/bin/env python3
"""Two jobs each leave a child with a file, and only one machine is up when their ranks exit. One child has a checkpoint with its file, and
the other has never spoken of its own. Neither needs another checkpoint, so both jobs must succeed with their files."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("staying-child.c"))
cluster = Cluster(nodes=2)
with cluster:
    jobs = [cluster.detach("--checkpoint-every", "never", program, *words) for words in ([], ["--", "tell"])]
    for job in jobs:
        until(lambda: cluster.call("logs", job)[1], 60) or cannot_tell("the job did not start")

    def is_gathered(job):
        cluster.call("move", job, "--to", "node0")
        return [thread["node"] for thread in cluster.listing("threads", job)] in ([], ["node0", "node0"])

    until(lambda: all(map(is_gathered, jobs)), 30) or cannot_tell("the threads did not move")
    cluster.kill("node1")
    for job in jobs:
        status, _, err = cluster.call("wait", job, limit=40)
        cluster.call("fetch", job, "--output-dir", job)
        file = SCRATCH / job / "result"
        text = file.read_text() if file.exists() else None
        if (status, text) != (0, "done\n"):
            verdict(False, f"the status was {status} and the file {text!r}. {err.strip()}")
    verdict(True, "both jobs succeeded with their files")
