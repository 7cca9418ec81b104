#!/usr/bin/env python3
"""A thread writes a file and prints that it has. The job is cancelled once, but its checkpoint takes over 10 s on a slow link. The node then dies
while the file is on its way. The whole file must be fetched, since a checkpoint or a replay has it.

An argument gives another speed for the link.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *
from concurrent.futures import ThreadPoolExecutor

program = build(Path(__file__).with_name("large-result.c"))
cluster = Cluster(nodes=3)
for name in cluster.nodes:
    cluster.commands[name] += ["--link", sys.argv[1] if sys.argv[1:] else "20Mbit"]
with cluster, ThreadPoolExecutor() as pool:
    job = cluster.detach("--checkpoint-every", "never", program)
    until(lambda: "written" in cluster.call("logs", job)[1], 60) or cannot_tell("the job did not start")
    node = cluster.listing("threads", job)[0]["node"]
    began, cancel = time.time(), pool.submit(cluster.call, "cancel", job, limit=200)
    while not cancel.done() and "yet to deliver" not in cluster.call("jobs")[1]:
        pass
    cluster.kill(node)
    print(f"the delivery began after {time.time() - began:.0f} s")
    cluster.call("wait", job, limit=200)
    status, _, err = cluster.call("fetch", job)
    size = (SCRATCH / "result").stat().st_size if (SCRATCH / "result").exists() else 0
    verdict((status, size) == (0, 64 << 20), f"fetch had status {status}, and got {size} bytes. {err.strip()}")
