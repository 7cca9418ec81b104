#!/usr/bin/env python3
"""A job is cancelled once while the only other machine reboots, which takes 25 s. The owner then restarts during the delivery. No disk is lost, so the whole
file must be fetched. While the job waits, it must say what for, and how to give up."""
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import SCRATCH, Cluster, build, cannot_tell, until, verdict

program = build(Path(__file__).with_name("large-result.c"))
with Cluster(nodes=2) as cluster, ThreadPoolExecutor() as pool:
    job = cluster.detach("--checkpoint-every", "never", program)
    until(lambda: "written" in cluster.call("logs", job)[1], 60) or cannot_tell("the job did not start")
    owner = cluster.listing("threads", job)[0]["node"]
    other = next(name for name in cluster.nodes if name != owner)
    cluster.kill(other)
    began, cancel, is_explained = time.time(), pool.submit(cluster.call, "cancel", job, limit=120), False
    while not cancel.done() and "yet to deliver" not in (said := cluster.call("jobs")[1]):
        is_explained |= "needs two machines" in said and "--force" in said
        if other not in cluster.running and time.time() > began + 25:
            cluster.start(other)
    cluster.kill(owner)
    cluster.start(*(name for name in cluster.nodes if name not in cluster.running))
    cluster.call("wait", job, limit=90)
    status, _, err = cluster.call("fetch", job)
    size = (SCRATCH / "result").stat().st_size if (SCRATCH / "result").exists() else 0
    verdict((status, size, is_explained) == (0, 64 << 20, True),
            f"fetch had status {status}, and got {size} bytes. The wait was {'' if is_explained else 'not '}explained. {err.strip()}")
