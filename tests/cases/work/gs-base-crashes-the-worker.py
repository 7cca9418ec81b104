#!/usr/bin/env python3
# Expected to fail.
"""An unmodified program must run, or be told what is not supported. One that sets the GS base crashes its worker, again and again.

CPUID offers `wrgsbase` to the job (`repeatable` in crates/worker/src/cpu/cpuid.rs), and no document forbids it. But the worker
finds its own state through that register (`tidewater_signal` in cpu/switch.rs), so the next call or tick takes the program's memory for it.
No fault. The right answer passes, and so does a failure that names the register. CONTROL=1 uses a plain pointer."""
import os
import re
import subprocess
from pathlib import Path

from rig import Cluster, build, skip, verdict

PROGRAM = build(Path(__file__).with_name("uses-the-gs-base.c"))
ARGUMENTS = ["plain"] if os.environ.get("CONTROL") else []
if subprocess.run([PROGRAM, *ARGUMENTS], capture_output=True, check=False).stdout != b"42\n":
    skip("this kernel cannot let a program set its GS base")
with Cluster(nodes=2) as cluster:
    cluster.workers_may_crash = True
    status, out, err = cluster.call("run", PROGRAM, "--", *ARGUMENTS, limit=50)
    crashes = sum(cluster.log(node).count(" crashed") for node in cluster.nodes)
is_explained = status not in (0, None) and re.search(r"\bGS\b|wrgsbase", err)
verdict((status, out) == (0, "42\n") and not crashes or is_explained, f"status {status} after {crashes} crashes, the output {out!r}, and {err[-250:]!r}")
