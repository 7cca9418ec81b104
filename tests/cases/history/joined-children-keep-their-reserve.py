#!/usr/bin/env python3
"""A job with `--reserve 2GiB` spawns ten children, one after another, and joins each before the next. Each prints a line.
Two threads are alive at most, and the idle cluster has room for three, so it should end in a second or two (S6, S15, Q5).
Instead each joined child keeps its whole 2 GiB on its node for 105 s. The third child cannot start, and `jobs` gives no reason (C9)."""
# Expected to fail.
import os
from pathlib import Path

from rig import Cluster, build, verdict

program = build(Path(__file__).with_name("early-ranks.c"))
with Cluster(nodes=3, cpus=1, memory="3GiB") as cluster:
    job = cluster.detach(*([] if os.environ.get("CONTROL") else ["--reserve", "2GiB"]), program, "--", "join", 10)
    status = cluster.call("wait", job, limit=45)[0]
    lines = cluster.call("logs", job)[1].splitlines()
    states = sorted(thread["state"] for thread in cluster.listing("threads", job))
    used = [node["memory_bytes"] >> 20 for node in cluster.listing("nodes")]
    why = cluster.listing("jobs", job)[0]["waiting"]
if status is None:
    verdict(False, f"after 45 s {len(lines)} of 10 children had run. The threads were {states}, the nodes had {used} MiB in use, and the reason was {why!r}")
verdict(status == 0 and lines[-1] == "sum 10", f"the job ended with {status} and {lines[-1:]}")
