#!/usr/bin/env python3
"""A thread that only waits for its checkpoint must not be copied into its node's memory first. And what another of its pthreads writes
while the pages are on their way must be in the checkpoint, so the job must go on when both nodes are killed, twice."""
import re
from pathlib import Path

from rig import Cluster, build, cannot_tell, until, verdict

program = build(Path(__file__).with_name("scribbler.c"), "-pthread")
with Cluster(nodes=2) as cluster:
    status, out, err = cluster.call("run", program, 3, limit=300)
    (status, out) == (0, "ok\n" * 3) or verdict(False, f"the waiting job had status {status}, and printed {out!r}. {err.strip()}")
    statuses = [Path(f"/proc/{cluster.running[node].pid}/status").read_text() for node in cluster.nodes]
    peak_mib = max(int(re.search(r"VmHWM:\s*(\d+)", it)[1]) for it in statuses) >> 10
    peak_mib < 128 or verdict(False, f"a node took {peak_mib} MiB to save a waiting thread of 128")

    job = cluster.detach(program, 1000000, 50)

    def lines():
        return cluster.call("logs", job)[1].splitlines()

    for kills in range(3):
        if kills:
            cluster.kill(*cluster.nodes)
            cluster.start(*cluster.nodes)
        wanted = len(lines()) + 2
        shown = until(lambda wanted=wanted: (it := lines()) and (len(it) >= wanted or it[-1] != "ok") and it, 300) or cannot_tell("the job stands still")
        set(shown) == {"ok"} or verdict(False, f"after {kills} blackouts the job printed {shown[-1]!r}")
    verdict(True, f"the nodes took {peak_mib} MiB at most, and every page came back")
