#!/usr/bin/env python3
# Expected to fail.
# Needs root.
"""Senders that would deadlock get as far ahead as the quota allows, moves make room, and a job that waits says why. Two small ranks that recover as a whole
each send 150 MiB before they receive. That fills their node of 256 MiB, while another of 2 GiB stands empty. With no fault and no quota the job stands still for ever:
it is not moved, and is listed as running with no reason.

A job that stands still is pinned (`note_standstill`, scheduler/src/planner/mod.rs). `evictable` (planner/placement/memory.rs) overrules a pin only for threads that have
a hundredth of their node's memory, and their mail does not count, since `Planner::report` takes it for the node's own. Other jobs are rescued by a suspension,
but one that recovers as a whole may not suspend itself (`may_touch`, scheduler/src/memory/victims.rs).
With CONTROL=1 the messages, and so each rank's buffer, have 4 MiB, and the ranks are moved at once."""
import os
from pathlib import Path

from listings import job_row
from own_limits import keep_in_memory
from rig import Cluster, build, missed, until, verdict

keep_in_memory(3)
program = build(Path(__file__).with_name("sends-before-it-receives.c"))
cluster = Cluster(nodes=2, cpus=2, memory="256MiB")
words = cluster.commands["node1"]
words[words.index("--memory") + 1] = "2GiB"
with cluster:
    cluster.call("drain", "node1")  # So that the ranks start on node0.
    job = cluster.detach("-n", 2, "--recovery", "job", program, "--", 150, 4 << 20 if os.environ.get("CONTROL") else 64 << 10)
    if not until(lambda: job_row(cluster, job)["memory_bytes"], 120):
        missed("the ranks did not start")
    cluster.call("undrain", "node1")
    status = cluster.call("wait", job, limit=50)[0]
    last = job_row(cluster, job) if status is None else None
    _, out, err = cluster.call("logs", job)
if last and last["moves"]:
    missed("the ranks were moved, but had not finished in time")
if last:
    verdict(False, f"after 50 s the job is {last['state']} with no moves, and its reason to wait is {last['waiting']}")
verdict(status == 0 and out.count("done") == 2, f"the status is {status}. {err.strip()}")
