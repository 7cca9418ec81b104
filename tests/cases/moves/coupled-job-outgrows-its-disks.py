#!/usr/bin/env python3
# Expected to fail.
# Needs root.
"""The operator's guide says that a disk of three times a node's memory holds two copies of each thread, and room to write new ones.

Two such nodes run a job that recovers as a whole, as MPI jobs do. It fits in their memory, and rewrites its heaps between checkpoints.
Its second `tw_checkpoint` never returns, and no later checkpoint is ever taken.

Each holder keeps a rank's last committed checkpoint until every rank has saved the next (`Table::keep`, crates/storage/src/table.rs). So a disk
needs two old copies and two new ones at once, four times the ranks' memory. Any such job that takes over three quarters of its nodes' memory
is admitted, fills the disks, and tries again without end.

With CONTROL=1 the job recovers thread by thread, so that each new checkpoint replaces its old one at once."""
import os
from pathlib import Path

from listings import job_row
from rig import build, missed, until, verdict
from tight_disks import TightCluster

MEMORY_MIB, HEAP_MIB, MOST_REFUSALS = 320, 245, 120

program = build(Path(__file__).with_name("part-rewriter.c"))
with TightCluster(3 * MEMORY_MIB, nodes=2, cpus=1, memory=f"{MEMORY_MIB}MiB") as cluster:
    job = cluster.detach("-n", 2, "--recovery", "thread" if os.environ.get("CONTROL") else "job", program, "--", HEAP_MIB, 100)
    until(lambda: job_row(cluster, job)["ended_at"] or cluster.refusals() > MOST_REFUSALS, 300) or missed("the job neither ended nor filled a disk")
    state, saves = job_row(cluster, job)["state"], cluster.call("logs", job)[1].count("saved")
    verdict(state == "succeeded", f"the job is {state} after {saves} checkpoints and {cluster.refusals()} refusals, and the disks have {cluster.free_mib()} MiB free")
