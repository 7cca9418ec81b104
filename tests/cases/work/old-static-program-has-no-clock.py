#!/usr/bin/env python3
"""A program that was linked statically with an old glibc reads the time, and its CPU's number, from the kernel's vsyscall page."""
import subprocess
import time
from pathlib import Path

from rig import Cluster, build, skip, verdict

program = build(Path(__file__).with_name("reads-the-old-clock.c"))
if subprocess.run([program], capture_output=True, check=False).returncode != 0:
    skip("this kernel has no vsyscall page")
with Cluster(nodes=2) as cluster:
    status, out, err = cluster.call("run", program)
are_today = [abs(int(seconds) - time.time()) < 86_400 for seconds in out.split()]
verdict((status, are_today) == (0, [True, True]), f"status {status}, the times {out!r}, and the notices {err[-200:]!r}")
