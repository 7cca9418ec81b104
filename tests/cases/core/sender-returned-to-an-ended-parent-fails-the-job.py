#!/usr/bin/env python3
"""A rank sums what comes on a channel until it is disconnected. Its child starts three tasks, each with a sender, and ends.
Each task sends a value and returns its state, which holds the sender.

The rank should print 14, as it does with the standard library's threads. `channel` says that a thread which returns drops
its senders, and that a sender in a value for an ended thread counts as dropped within seconds, or two minutes if other
threads are busy. Instead the rank gets all three values and goes on waiting, until the job is failed as stuck.
With CONTROL=1 the tasks return nothing."""
import os

from rig import Cluster, verdict
from rust_program import build_rust

program = build_rust("returned-sender")
with Cluster(nodes=2, cpus=1) as cluster:
    status, out, err = cluster.call("run", program, "--", "nothing" if os.environ.get("CONTROL") else "state", limit=135)
verdict((status, out) == (0, "14\n"), f"the job should print 14 within 135 s; its status was {status}, its output {out!r}, and its errors {err[-300:]!r}")
