#!/usr/bin/env python3
"""A thread writes a file and prints that it has. Its node dies, and the job is cancelled once, but the reply is lost.
The command line repeats its request, and must end as it would have: with the file, which a replay writes again."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *
from relay import relayed

lost = []


def is_first_reply_to_the_cancel():
    return not lost and "it is ending" in cluster.call("jobs")[1] and not lost.append(True)


program = build(Path(__file__).with_name("lost-at-the-end.c"))
with Cluster(nodes=3) as cluster:
    config = relayed(cluster, is_first_reply_to_the_cancel)
    job = cluster.detach("--checkpoint-every", "never", program, "--", "file")
    until(lambda: "written" in cluster.call("logs", job)[1], 60) or cannot_tell("the job did not start")
    cluster.kill(cluster.listing("threads", job)[0]["node"])
    cluster.call("cancel", job, config=config)
    cluster.call("wait", job)
    status, out, err = cluster.call("fetch", job)
    verdict(status == 0 and (SCRATCH / "result").exists(), f"fetch had status {status}, and said {(out + err).strip()!r}")
