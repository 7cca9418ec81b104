#!/usr/bin/env python3
"""A child sends a value that holds a sender, and then a path that is not UTF-8. `send` panics, as it says that it will.

The rank should see its channel disconnect, since `channel` says that a thread which panics drops its senders. Instead it goes
on waiting, until the job is failed as stuck. With CONTROL=1 the value holds no sender, and the child panics all the same."""
import os

from rig import Cluster, verdict
from rust_program import build_rust

program = build_rust("failed-send")
with Cluster(nodes=2, cpus=1) as cluster:
    status, out, err = cluster.call("run", program, "--", "bare" if os.environ.get("CONTROL") else "sender", limit=100)
verdict((status, out) == (0, "disconnected\n"), f"the channel should disconnect; the job's status was {status}, its output {out!r}, and its errors {err[-250:]!r}")
