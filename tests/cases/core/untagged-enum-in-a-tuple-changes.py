#!/usr/bin/env python3
"""A Rust program gives a child two arguments in a tuple. The second is `AtMost(30)`, of the untagged enum `Limit<u32>`.

The child should get the same value, or the SDK should refuse it, as `spawn` says that it does with an untagged enum
inside another value. Instead the child silently gets `AtLeast(30)`, and the job exits 0.
With CONTROL=1 the enum has no type parameter, and is refused."""
import os

from rig import Cluster, cannot_tell, verdict
from rust_program import build_rust

program = build_rust("limits")
with Cluster(nodes=2, cpus=1) as cluster:
    status, out, err = cluster.call("run", program, "--", "plain" if os.environ.get("CONTROL") else "generic")
if status != 0:
    cannot_tell(f"the job ended with {status}: {err[-300:]}")
verdict(out.strip() in ("same", "refused"), f"the value should be the same or refused, and the job printed: {out.strip()}")
