#!/usr/bin/env python3
"""Each of an ordinary job's 500 ranks makes 4,000 empty scratch files, under a quota of 160 MiB.

A thread may have 4,096 files (N10), and what would pass the quota is refused with a reason (B20, N7). So the job succeeds, or is refused a file.
Instead the files' names and times are never charged. The workers grow past the quota, are killed as cheats, and are restored, again and again.
With CONTROL=1 each rank makes 40 files.
"""
# Expected to fail.
from rig import Cluster, build, verdict
from tenants_rig import CONTROL, HERE, tenant

program = build(HERE / "empty_files.c")
with Cluster(nodes=2, cpus=1) as cluster:
    lab = tenant(cluster, "lab", "--max-memory", "160MiB")
    status, _, err = cluster.call("run", "-n", 500, program, "--", 40 if CONTROL else 4000, config=lab, limit=90)
    kills = sum(cluster.log(node).count("of memory unasked") for node in cluster.nodes)
    outcome = "had not ended after 90 s" if status is None else f"gave {status} {err.strip()[-250:]!r}"
    verdict(status in (0, 3) and not kills, f"{kills} honest workers were killed, and the job {outcome}")
