#!/usr/bin/env python3
"""A job is cancelled once, and its checkpoint is slow. The other holder restarts during each of the first three tries, and the fourth is left alone. The owner then
restarts during the delivery. No disk is lost, so the whole file must be fetched. An argument gives another number of restarts of the holder."""
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import SCRATCH, Cluster, build, cannot_tell, until, verdict

program = build(Path(__file__).with_name("large-result.c"))
cluster = Cluster(nodes=2)
for name in cluster.nodes:
    cluster.commands[name] += ["--link", "20Mbit"]
with cluster, ThreadPoolExecutor() as pool:
    job = cluster.detach(program)
    until(lambda: "written" in cluster.call("logs", job)[1], 60) or cannot_tell("the job did not start")
    owner = cluster.listing("threads", job)[0]["node"]
    other = next(name for name in cluster.nodes if name != owner)
    began, cancel = time.time(), pool.submit(cluster.call, "cancel", job, limit=200)
    for nth in range(int(sys.argv[1]) if sys.argv[1:] else 3):
        time.sleep(max(0, began + 12 + 10 * nth - time.time()))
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
