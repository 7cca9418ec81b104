#!/usr/bin/env python3
"""Tasks that each fit the quota alone must all end, and one that waits must say why. No fault.

24 tasks each build 100 MiB from small allocations in 0.5 s, under a quota of 200 MiB. Nearly always one or two are never answered: they
are shown as running with no reason, their time counts, and all the others wait for them. CONTROL=1 adds `--reserve`, so that none asks."""
from pathlib import Path

from queue_common import CONTROL, must
from rig import Cluster, build, cannot_tell, until, verdict

GROWS = build(Path(__file__).with_name("grows.c"))
with Cluster(nodes=2, cpus=12) as cluster:
    must(cluster, "tenant", "set", "default", "--max-memory", "200MiB")
    for _ in range(1 if CONTROL else 3):
        job = cluster.detach("--array", "1-24", *["--reserve", "110MiB"] * CONTROL, GROWS, "--", 100, 5)

        def outcome(job=job):
            left = [it for it in cluster.listing("jobs", job) if it["ended_at"] is None]
            return [it for it in left if it["running_s"] > 45] if left else "ended"

        stuck = until(outcome, 240) or cannot_tell("the array neither ended nor stood still")
        if stuck != "ended":
            task = stuck[0]
            verdict(False, f"task {task['task']} needs 0.5 s, and has 'run' for 45 with {task['cpu_seconds']:.2f} s of CPU; its reason is {task['waiting']}")
        must(cluster, "wait", job)
verdict(True, "all tasks succeeded")
