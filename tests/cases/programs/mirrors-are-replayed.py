#!/usr/bin/env python3
"""A thread stores through shared mappings of one file that differ in protection, and reads its own and its children's times in /proc.
It is moved, and then its node crashes. No replay may stray, and the sums must be the native ones."""
from pathlib import Path

from as_job import natively
from rig import Cluster, build, until, verdict

program, words = build(Path(__file__).with_name("corners.c")), ["mirrors", 12000]
with Cluster(nodes=3, cpus=1) as cluster:
    job = cluster.detach("--checkpoint-every", "1s", program, "--", *words, "measured")
    for lines, is_crash in [(3, False), (6, True), (9, False), (12, True)]:
        until(lambda least=lines: cluster.call("logs", job)[1].count("measured") >= least or not cluster.listing("threads", job), 120)
        for node in [thread["node"] for thread in cluster.listing("threads", job) if thread["node"] in cluster.running]:
            if is_crash:
                cluster.kill(node), cluster.start(node)
            else:
                cluster.call("drain", node), cluster.call("undrain", node)
    status, _, err = cluster.call("wait", job, limit=300)
    out = cluster.call("logs", job)[1]
sums = [line for line in out.splitlines() if not line.startswith("measured")]
verdict((status, sums) == (0, natively([program, *words])[1].splitlines()), f"status {status}, with {len(sums)} sums. {err[-300:]}")
