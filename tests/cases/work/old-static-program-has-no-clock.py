#!/usr/bin/env python3
# Expected to fail.
"""Every clock must work in an unmodified program. In one that was linked statically with an old glibc, the time is always -1.

Such a program reads it from the kernel's vsyscall page, so all its runs that are seeded from the time are one, with status 0 and no
notice. The kernel shows those calls only to seccomp, and not to Syscall User Dispatch. So the worker never sees them, and its own
filter refuses them (`close_system_calls` in crates/worker/src/runtime/sandbox.rs). No fault. CONTROL=1 uses today's library."""
import os
import subprocess
import time
from pathlib import Path

from rig import Cluster, build, skip, verdict

PROGRAM = build(Path(__file__).with_name("reads-the-old-clock.c"))
ARGUMENTS = ["new"] if os.environ.get("CONTROL") else []


def is_today(output):
    return len(output.split()) == 2 and all(abs(int(seconds) - time.time()) < 86_400 for seconds in output.split())


if not is_today(subprocess.run([PROGRAM, *ARGUMENTS], capture_output=True, text=True, check=False).stdout):
    skip("this kernel is not set to offer the vsyscall page")
with Cluster(nodes=2) as cluster:
    status, out, err = cluster.call("run", PROGRAM, "--", *ARGUMENTS)
verdict(status == 0 and is_today(out), f"status {status}, the times {out!r}, and the notices {err[-200:]!r}")
