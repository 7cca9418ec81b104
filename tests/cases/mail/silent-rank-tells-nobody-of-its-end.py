#!/usr/bin/env python3
# Expected to fail.
"""A receive from a sender that has ended is an error. Rank 0 waits for the hits of rank 1, which ends after 12 s with none. Nothing fails, but rank 0 hears of that only
at 30 s. Its questions come at gaps that double up to ten minutes, so after a long search the job stands still for up to that long, for each such rank that it waits for.

Rank 1 knows that rank 0 waits. But `advance_exit` (protocol/src/thread_io/exit.rs) says farewell only once the log is safe, and asks for that only if some stream
has carried a message. So a rank that has read the clock or been granted memory retires without a word. With CONTROL=1 it finds one hit."""
import os
from pathlib import Path

from rig import Cluster, build, missed, until, verdict

program = build(Path(__file__).with_name("slow-searcher.c"))
with Cluster(nodes=2) as cluster:
    job = cluster.detach("-n", 2, "--recovery", "thread", program, "--", 12, int(bool(os.environ.get("CONTROL"))))

    def living():
        return {it["id"] for it in cluster.listing("threads", job) if it["state"] != "exited"}

    if not (until(lambda: living() == {0, 1}, 10) and until(lambda: 1 not in living(), 40)):
        missed("rank 1 was not seen to run and end")
    status = cluster.call("wait", job, limit=10)[0]
verdict(status == 0, f"10 s after rank 1 had ended, the job's status is {status} (None: rank 0 still waits for it)")
