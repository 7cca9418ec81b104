#!/usr/bin/env python3
"""A job whose last thread waits for a message from anyone must fail, and say why. One whose threads all wait so must say that it does.
One whose senders are only late must finish.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_suffix(".c"))
with Cluster(nodes=2) as cluster:
    jobs = {(how, recovery): cluster.detach("-n", 3, "--recovery", recovery, program, "--", how)
            for how in ("one-more", "all", "late") for recovery in ("thread", "job")}
    for (how, recovery), job in jobs.items():
        if how == "all":
            behaved = until(lambda: any(it["id"] == job and "none is on its way" in (it["waiting"] or "") for it in cluster.listing("jobs")), 60)
            status, err = None, "it gave no reason"
        else:
            status, _, err = cluster.call("wait", job, limit=90)
            behaved = status == 0 if how == "late" else status == 125 and "every other thread has ended" in err
        if not behaved:
            verdict(False, f"{how}, recovering by {recovery}: status {status} (None is a hang). {err.strip()}")
    verdict(True, "only the jobs that could never end were failed, or said so")
