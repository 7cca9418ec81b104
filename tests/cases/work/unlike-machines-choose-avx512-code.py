#!/usr/bin/env python3
"""On machines that differ, a job that is denied AVX-512 chooses no code for it. gcc picks a function's `arch=` version by the processor's model alone."""
from rig import verdict
from unlike_machines import compile_c, unlike_machines

with unlike_machines() as cluster:
    status, out, err = cluster.call("run", compile_c("has-two-versions.cc"))
verdict((status, out) == (0, "code that it may run\n"), f"status {status}, and it chose {out!r} {err[-200:]}")
