#!/usr/bin/env python3
"""`sigaltstack` tells a static program that it has no stack for signals, so one that asks first, as Go with cgo does, makes its own."""
from pathlib import Path

from rig import Cluster, build, verdict

with Cluster(nodes=2) as cluster:
    status, out, err = cluster.call("run", build(Path(__file__).with_name("asks-for-a-signal-stack.c")))
verdict((status, out) == (0, "on its stack\n"), f"status {status}, the output {out!r}, and {err[-200:]!r}")
