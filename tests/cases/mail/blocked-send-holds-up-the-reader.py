#!/usr/bin/env python3
# Expected to fail.
# Needs root.
"""A send blocks when it is 4 MiB ahead, pthreads work, and a job fails only if its own unreceived mail fills its quota. Two ranks each stream 6,400 messages
of 64 KiB to the other, and each has a pthread that does nothing but receive them. That is the usual way to keep such a pair from deadlock, and needs a few MiB.
Under a quota of 128 MiB the job stands still, and fails with the advice to receive before it sends more.

A send that must wait is `Stop::Blocked` (`answer_at_gate`, worker/src/thread/gate.rs), which holds up all the OS threads of its rank. Only a receive gives way
(worker/src/thread/linux/receiving.rs). So the readers cannot run, the two senders are taken for a cycle (`Deadlock::give_way`), and each sends a whole turn's
worth, of which its reader's turn takes only what has arrived. Their mail so grows until it fills the quota. With CONTROL=1 one pthread sends and receives in turn."""
import os
from pathlib import Path

from own_limits import keep_in_memory
from rig import Cluster, build, missed, verdict

keep_in_memory(3)
program = build(Path(__file__).with_name("reader-beside-a-writer.c"))
with Cluster(nodes=2, cpus=1) as cluster:
    cluster.call("tenant", "set", "default", "--max-memory", "128MiB")
    how = "in-turn" if os.environ.get("CONTROL") else "pthread"
    status, out, err = cluster.call("run", "-n", 2, program, "--", 6400, 64 << 10, how, limit=150)
if status != 0 and "all wait for one another" not in err:
    missed(f"the status is {status}: {err.strip()}")
verdict(status == 0 and out.count("done") == 2, f"the status is {status}. {' '.join(err.split())}")
