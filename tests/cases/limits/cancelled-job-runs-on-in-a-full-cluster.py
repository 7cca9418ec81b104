#!/usr/bin/env python3
"""A job whose ranks have written files fills three nodes. One node dies for good, so a third of the ranks have no room, and the job is cancelled.
It should end with 130 and deliver every file: where an ending job's lost thread has no room, its saved threads are to be suspended to make some.

It used never to end, and its other ranks ran on and used their CPUs. The same held if it failed or passed its --time. It takes ranks that hold no
more than they were born with, as with --reserve, large static arrays, or very many small threads.

Cause: `State::node_to_make_way` (crates/controller/src/state/stopping.rs) makes room only for `awaited_unhoused` threads, which some node had tried to restore and
had handed back. If no node has even a thread's `birth_bytes` free, `place_job` (state/placement.rs) gives it to none, so it never became one of those.

With CONTROL=1 the nodes that are left have room.
"""
import os
import sys
from pathlib import Path

from listings import job_row, rows
from rig import SCRATCH, Cluster, build, cannot_tell, missed, until, verdict

RANKS, PATIENCE_S, FLAGS = 6, 180, sys.argv[1:]
diarist = build(Path(__file__).with_name("diarist.c"))
with Cluster(nodes=3, memory="1GiB" if os.environ.get("CONTROL") == "1" else "600MiB") as cluster:
    job = cluster.detach("-n", RANKS, "--reserve", "200MiB", *FLAGS, diarist)
    info = lambda: job_row(cluster, job)
    until(lambda: cluster.call("logs", job)[1].count("saved") == RANKS, 120) or cannot_tell("the ranks did not take their checkpoints")
    lost = rows(cluster, "threads", job)[0]["node"] or missed("the first rank has no node")
    cluster.kill(lost)
    until(lambda: any(it["name"] == lost and it["state"] == "down" for it in cluster.listing("nodes")), 120) or cannot_tell("the node is not down")
    cluster.call("cancel", job, limit=10)
    before = info().get("progress", 0)
    if not until(lambda: info().get("exit_status") is not None, PATIENCE_S):
        last = info()
        verdict(False, f"{PATIENCE_S} s after the cancel the job is {last['state']}, has done {last['progress'] - before} more units of work, and says: {last['waiting']}")
    status = cluster.call("fetch", "--output-dir", SCRATCH / "out", job)[0]
    files = sum(it.read_text() == "written\n" for it in (SCRATCH / "out").glob("diary-*"))
    verdict((info()["exit_status"], status, files) == (130, 0, RANKS), f"the job ended with {info()['exit_status']}, and fetch gave {status} and {files} of {RANKS} files")
