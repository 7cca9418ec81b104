#!/usr/bin/env python3
"""`sigaltstack` tells a static program that it has no stack for signals, so one that asks first, as Go with cgo does, makes its own.

Only Rust's runtime is told otherwise, since its stack would cost each thread two mappings."""
from pathlib import Path

from rig import Cluster, build, verdict

program = build(Path(__file__).with_name("asks-for-a-signal-stack.c"))
with Cluster(nodes=2) as cluster:
    answers = [cluster.call("run", program, *words) for words in ([], ["--", "as-rust"])]
verdict([it[:2] for it in answers] == [(0, "on its stack\n"), (0, "elsewhere\n")], f"as C and as Rust, it gave {answers}")
