#!/usr/bin/env python3
"""As in `slow-checkpoint-costs-a-cancel-its-files.py`, but the other node is restarted early in the checkpoint, which begins again. The cancel must wait
for that one too. The owner is then restarted during the delivery. With an argument, the other node is left alone."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *
from concurrent.futures import ThreadPoolExecutor

program = build(Path(__file__).with_name("large-result.c"))
cluster = Cluster(nodes=2)
for name in cluster.nodes:
    cluster.commands[name] += ["--link", "20Mbit"]
with cluster, ThreadPoolExecutor() as pool:
    job = cluster.detach("--checkpoint-every", "never", program)
    until(lambda: "written" in cluster.call("logs", job)[1], 60) or cannot_tell("the job did not start")
    owner = cluster.listing("threads", job)[0]["node"]
    other = next(name for name in cluster.nodes if name != owner)
    began, cancel = time.time(), pool.submit(cluster.call, "cancel", job, limit=200)
    time.sleep(2)
    if not sys.argv[1:]:
        cluster.kill(other)
        cluster.start(other)
    while not cancel.done() and "yet to deliver" not in cluster.call("jobs")[1]:
        pass
    cluster.kill(owner)
    cluster.start(owner)
    print(f"the delivery began after {time.time() - began:.0f} s")
    cluster.call("wait", job, limit=90)
    status, _, err = cluster.call("fetch", job)
    size = (SCRATCH / "result").stat().st_size if (SCRATCH / "result").exists() else 0
    verdict((status, size) == (0, 64 << 20), f"fetch had status {status}, and got {size} bytes. {err.strip()}")
