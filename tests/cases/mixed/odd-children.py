#!/usr/bin/env python3
"""A child that begins inline may do all that another can, and its files and its progress count once."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import SCRATCH, Cluster, build, verdict

WAYS = ["checkpoint", "exit", "alarm", "pthread", "stack", "scratch", "file", "self", "unread", "progress", "loud-progress", "orphan",
        "late-mail", "late-mail-unjoined", "much-late-mail", "twice"]
ODD_CHILDREN = 10

program = build(Path(__file__).with_suffix(".c"))
with Cluster(nodes=2, cpus=1) as cluster:
    for way in WAYS:
        job = cluster.detach(program, "--", way)
        status = cluster.call("wait", job, limit=120)[0]
        _, out, err = cluster.call("logs", job)
        cluster.call("fetch", job, "--output-dir", way)
        progress = next(it["progress"] for it in cluster.listing("jobs") if it["id"] == job)
        counts = [len(list((SCRATCH / way).glob("*"))), out.count("\n"), progress]
        if status != 0 or counts != [ODD_CHILDREN * it for it in (way == "file", way == "loud-progress", "progress" in way)]:
            verdict(False, f"{way} had status {status} (None is a hang), and these files, lines and progress: {counts}. {err}")
verdict(True, f"children behaved in all {len(WAYS)} ways")
