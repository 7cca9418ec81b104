#!/usr/bin/env python3
"""On machines that differ, glibc's loader binds a function in as little stack as it does natively, so coroutines with 16 KiB keep within theirs.

The area in which it saves the vector registers meanwhile can be loaded on a machine that lacks some of them, as it must be after a move."""
from rig import verdict
from unlike_machines import compile_c, unlike_machines

with unlike_machines() as cluster:
    answers = [cluster.call("run", compile_c(name, "-Wl,-z,lazy")) for name in ("small-coroutines.c", "saves-its-vectors.c")]
verdict([it[:2] for it in answers] == [(0, "16412\n"), (0, "loaded\n")], f"the programs gave {answers}")
