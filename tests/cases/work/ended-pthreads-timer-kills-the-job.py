#!/usr/bin/env python3
# Expected to fail.
"""Timers and signals must work as on Linux. There a timer that is aimed at one pthread signals nobody once that has ended.

As a job the signal goes to the whole process, and ends it. `send_signal` in crates/worker/src/thread/linux/kill.rs finds no such
fibre, and falls back on the process's queue. No fault. With CONTROL=1 the timer is never set."""
import os
import subprocess
from pathlib import Path

from rig import Cluster, build, cannot_tell, verdict

PROGRAM = build(Path(__file__).with_name("timer-of-an-ended-pthread.c"))
ARGUMENTS = ["unset"] if os.environ.get("CONTROL") else []
if subprocess.run([PROGRAM, *ARGUMENTS], capture_output=True, check=False).stdout != b"done\n":
    cannot_tell("it fails natively too")
with Cluster(nodes=2) as cluster:
    status, out, err = cluster.call("run", PROGRAM, "--", *ARGUMENTS)
verdict((status, out) == (0, "done\n"), f"status {status}, the output {out!r}, and {err[-150:]!r}")
