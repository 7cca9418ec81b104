#!/usr/bin/env python3
# Needs root.
"""Three hundred threads of under 1 MB each run on a node of 256 MiB,
even where the kernel hands out transparent huge pages."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *
from huge_pages import as_if_always

program = build(Path(__file__).with_name("small.c"))
with Cluster(nodes=2, memory="256MiB") as cluster:
    cluster.call("drain", "node1")
    job = cluster.detach("-n", 300, program, "--", 15)
    until(lambda: cluster.call("logs", job)[1].count("started") == 300, 10) or cannot_tell("the job did not start")
    worker = cluster.family("node0")[1]
    as_if_always(cluster, "node0")
    peak = 0
    while Path(f"/proc/{worker}").exists() and not cluster.listing("jobs")[0]["ended_at"]:
        try:
            peak = max(peak, int(Path(f"/proc/{worker}/status").read_text().split("RssAnon:")[1].split()[0]) >> 10)
        except (OSError, IndexError):
            break
        time.sleep(0.1)
    time.sleep(1)
    kills = [line for line in cluster.log("node0").splitlines() if "will be restored" in line]
    verdict(peak < 256 and not kills, f"the worker held {peak} MiB on a node of 256, and was killed {len(kills)} times {kills[:1]}")
