#!/usr/bin/env python3
"""A job fills three nodes, and each rank has printed that its file is written. One node reboots, which takes 35 s, and meanwhile the job is cancelled once.
Nothing is lost from any disk, so every file must be whole. An argument gives other seconds for the reboot."""
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import SCRATCH, Cluster, build, cannot_tell, until, verdict

program = build(Path(__file__).with_name("full-ranks.c"))
with Cluster(nodes=3, memory="320MiB") as cluster, ThreadPoolExecutor() as pool:
    job = cluster.detach("-n", 3, program)
    until(lambda: cluster.call("logs", job)[1].count("written") == 3, 60) or cannot_tell("the job did not start")
    cluster.kill("node0")
    began, cancel = time.time(), pool.submit(cluster.call, "cancel", job, limit=150)
    time.sleep(int(sys.argv[1]) if sys.argv[1:] else 35)
    cluster.start("node0")
    cancelled, took = cancel.result()[0], time.time() - began
    status, _, err = cluster.call("fetch", job, "--output-dir", SCRATCH / "out")
    lines = sorted(len(path.read_text().split()) for path in (SCRATCH / "out").glob("result*"))
    verdict((status, lines) == (0, [20] * 3), f"cancel gave {cancelled} after {took:.0f} s, fetch {status}, and the files have {lines} of 20 lines. {err.strip()}")
