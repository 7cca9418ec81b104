#!/usr/bin/env python3
# Needs root.
"""A disk of four times a node's memory, as the operator's guide advises, holds two copies each of a job's old and new checkpoints.

Two such nodes run a job that recovers as a whole, as MPI jobs do. It nearly fills their memory, and rewrites all its heaps between checkpoints.
Every one of them must be taken.

The guide used to advise three times, on which the second `tw_checkpoint` never returned. Either disk must be able to restore the whole job
at any moment, so it keeps every rank's committed checkpoint until it has every rank's next one.

With CONTROL=1 the job recovers thread by thread, so that each new checkpoint replaces its old one at once."""
import os
from pathlib import Path

from listings import job_row
from rig import build, missed, until, verdict
from tight_disks import TightCluster

MEMORY_MIB, HEAP_MIB, MOST_REFUSALS = 320, 245, 120

program = build(Path(__file__).with_name("part-rewriter.c"))
with TightCluster(4 * MEMORY_MIB, nodes=2, cpus=1, memory=f"{MEMORY_MIB}MiB") as cluster:
    job = cluster.detach("-n", 2, "--recovery", "thread" if os.environ.get("CONTROL") else "job", program, "--", HEAP_MIB, 100)
    until(lambda: job_row(cluster, job)["ended_at"] or cluster.refusals() > MOST_REFUSALS, 300) or missed("the job neither ended nor filled a disk")
    state, saves = job_row(cluster, job)["state"], cluster.call("logs", job)[1].count("saved")
    verdict(state == "succeeded", f"the job is {state} after {saves} checkpoints and {cluster.refusals()} refusals, and the disks have {cluster.free_mib()} MiB free")
