#!/usr/bin/env python3
"""A thread writes a file and prints that it has. The job is cancelled, and the node dies while the file is on its way.
The whole file must be fetched, since a replay writes it again."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *
from concurrent.futures import ThreadPoolExecutor

program = build(Path(__file__).with_name("large-result.c"))
with Cluster(nodes=3) as cluster, ThreadPoolExecutor() as pool:
    job = cluster.detach("--checkpoint-every", "never", program)
    until(lambda: "written" in cluster.call("logs", job)[1], 60) or cannot_tell("the job did not start")
    node = cluster.listing("threads", job)[0]["node"]
    cancel = pool.submit(cluster.call, "cancel", job)
    while not cancel.done() and "yet to deliver" not in cluster.call("jobs")[1]:
        pass
    cluster.kill(node)
    cluster.call("wait", job)
    status, _, err = cluster.call("fetch", job)
    size = (SCRATCH / "result").stat().st_size if (SCRATCH / "result").exists() else 0
    verdict((status, size) == (0, 64 << 20), f"fetch had status {status}, and got {size} bytes. {err.strip()}")
