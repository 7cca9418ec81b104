#!/usr/bin/env python3
"""A thread has written a file, and said nothing of it. Its job is cancelled, the checkpoint takes over 20 s, and the owner restarts during the delivery.
The whole file must be fetched."""
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import SCRATCH, Cluster, build, cannot_tell, until, verdict

source = Path(__file__).with_name("large-result.c").read_text().replace('puts("written");', "")
(SCRATCH / "silent.c").write_text(source)
program = build(SCRATCH / "silent.c")
cluster = Cluster(nodes=2)
for name in cluster.nodes:
    cluster.commands[name] += ["--link", "20Mbit"]
with cluster, ThreadPoolExecutor() as pool:
    job = cluster.detach("--checkpoint-every", "never", program)
    until(lambda: any(it["memory_bytes"] >= 64 << 20 for it in cluster.listing("jobs")), 60) or cannot_tell("the job did not start")
    time.sleep(2)
    owner = cluster.listing("threads", job)[0]["node"]
    cancel = pool.submit(cluster.call, "cancel", job, limit=200)
    while not cancel.done() and "yet to deliver" not in cluster.call("jobs")[1]:
        pass
    cluster.kill(owner)
    cluster.start(owner)
    cluster.call("wait", job, limit=90)
    status, _, err = cluster.call("fetch", job)
    size = (SCRATCH / "result").stat().st_size if (SCRATCH / "result").exists() else 0
    verdict((status, size) == (0, 64 << 20), f"fetch had status {status}, and got {size} bytes. {err.strip()}")
