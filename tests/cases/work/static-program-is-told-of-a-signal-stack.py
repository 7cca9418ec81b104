#!/usr/bin/env python3
# Expected to fail.
"""`sigaltstack` must answer as on Linux. It tells a static program that it has a stack for signals, which it has not.

A program that believes this makes none, so its handlers run elsewhere. A Go program with cgo that is linked `-static-pie` dies of
that at its first preemption. `sigaltstack` in crates/worker/src/thread/linux/signals.rs gives that answer on purpose, to spare
Rust's mappings. No fault. With CONTROL=1 the program makes its stack without asking."""
import os
import subprocess
from pathlib import Path

from rig import Cluster, build, cannot_tell, verdict

PROGRAM = build(Path(__file__).with_name("asks-for-a-signal-stack.c"))
ARGUMENTS = ["unasked"] if os.environ.get("CONTROL") else []
if subprocess.run([PROGRAM, *ARGUMENTS], capture_output=True, check=False).stdout != b"on its stack\n":
    cannot_tell("it fails natively too")
with Cluster(nodes=2) as cluster:
    status, out, err = cluster.call("run", PROGRAM, "--", *ARGUMENTS)
verdict((status, out) == (0, "on its stack\n"), f"status {status}, the output {out!r}, and {err[-200:]!r}")
