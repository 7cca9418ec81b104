#!/usr/bin/env python3
# Needs root.
"""Two queued jobs wait for one another's quota, and neither fits on the nodes' disks. One must be refused, and the other must succeed."""
from pathlib import Path

from rig import build, verdict
from small_disks import with_small_disks

PROGRAM = build(Path(__file__).with_name("two-steps.c"))
with with_small_disks(96) as cluster:
    cluster.call("tenant", "set", "default", "--max-memory", "240MiB")
    array = cluster.detach("--array", "0-1", "--checkpoint-every", "never", PROGRAM)
    cluster.call("wait", array, limit=90)
    tasks = cluster.listing("jobs", array)
verdict({it["exit_status"] for it in tasks} == {0, 3}, f"the tasks are {[(it['exit_status'], it['waiting']) for it in tasks]}")
