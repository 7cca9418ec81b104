#!/usr/bin/env python3
"""A thread that outgrows its node is moved to a larger one. Its allocation must wait for that move, however long it takes.

Here 200 MiB cross a link of 20 Mbit, which is as slow as 10 GiB over 1 Gbit. An argument gives another speed.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program, link = build(Path(__file__).with_suffix(".c")), sys.argv[1] if sys.argv[1:] else "20Mbit"
cluster = Cluster(nodes=2, memory="500MiB")
cluster.commands["node1"][-1] = "2GiB"
for name in cluster.nodes:
    cluster.commands[name] += ["--link", link]
with cluster:
    cluster.call("drain", "node1")
    job = cluster.detach("--checkpoint-every", "never", program, "--", 200, 3, 400)
    if not until(lambda: "filled" in cluster.call("logs", job)[1], 60) or cluster.call("undrain", "node1")[0] != 0:
        cannot_tell("the job did not start in time")
    began = time.time()
    status = cluster.call("wait", job, limit=300)[0]
    _, out, err = cluster.call("logs", job)
    if status != 0 or "done" not in out:
        verdict(False, f"after {time.time() - began:.0f} s the job had status {status} (None is a hang): {' '.join(err.split())}")
    verdict(True, f"the allocation waited {time.time() - began:.0f} s for the move")
