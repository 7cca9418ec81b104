#!/usr/bin/env python3
"""A thread writes a file and prints that it has. Its node dies, and the job is cancelled before the thread is restored.
The file must be fetched, since a replay writes it again."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("lost-at-the-end.c"))
with Cluster(nodes=3) as cluster:
    job = cluster.detach("--checkpoint-every", "never", program, "--", "file")
    until(lambda: "written" in cluster.call("logs", job)[1], 60) or cannot_tell("the job did not start")
    cluster.kill(cluster.listing("threads", job)[0]["node"])
    cluster.call("cancel", job)
    cluster.call("wait", job)
    status, out, err = cluster.call("fetch", job)
    verdict((SCRATCH / "result").exists(), f"fetch had status {status}, and said {(out + err).strip()!r}")
