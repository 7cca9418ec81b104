#!/usr/bin/env python3
"""A Rust program gives a child a list of 16 values of an untagged enum, `Single(f32)` or `Double(f64)`. All are doubles.

The child should get the same values, or the SDK should refuse them, as `spawn` says that it does with an untagged enum
inside another value. Instead the child silently gets singles, rounded to 24 bits, and the job exits 0.
With CONTROL=1 the list has 15 values, and is refused."""
import os

from rig import Cluster, cannot_tell, verdict
from rust_program import build_rust

program = build_rust("readings")
with Cluster(nodes=2, cpus=1) as cluster:
    status, out, err = cluster.call("run", program, "--", 15 if os.environ.get("CONTROL") else 16)
if status != 0:
    cannot_tell(f"the job ended with {status}: {err[-300:]}")
verdict(out.strip() in ("same", "refused"), f"the list should be the same or refused, and the job printed: {out.strip()}")
