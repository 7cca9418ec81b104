#!/usr/bin/env python3
# Expected to fail.
"""A receive from a sender that has ended is an error. Rank 0 reads the hits of 40 ranks that have ended with none, while 200 other ranks wait for its total.
With no fault at all, each of the 40 holds it up for 10 s, so a job of a few seconds takes seven minutes, and one with 1,000 such ranks three hours.

Rank 0 asks once whether the sender has ended. Its node finds that the sender has retired, drops the question, and tells the worker (`on_located`,
node/src/messages/mail.rs). But `Control::hear` (worker/src/runtime/control.rs) passes that on only if the worker has at most 64 threads, so the
asker hears it only when it asks again, after `Backoff::WAITING`. With CONTROL=1 only 20 ranks wait for the total."""
import os
from pathlib import Path

from rig import Cluster, build, missed, until, verdict

SEARCHERS = 40

program = build(Path(__file__).with_name("silent-ranks.c"))
with Cluster(nodes=2, cpus=1) as cluster:
    waiting = 20 if os.environ.get("CONTROL") else 200
    job = cluster.detach("-n", 1 + SEARCHERS + waiting, "--recovery", "thread", program, "--", SEARCHERS, 0)

    def read():
        return cluster.call("logs", job)[1].count("read")

    if not until(read, 90):
        missed("rank 0 did not get past its first searcher")
    status, count = cluster.call("wait", job, limit=30)[0], read()
verdict(status == 0 and count == SEARCHERS, f"30 s after the first, rank 0 had heard of {count} of {SEARCHERS} ends, and the status is {status} (None: it still waits)")
