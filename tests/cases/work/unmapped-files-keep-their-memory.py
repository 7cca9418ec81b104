#!/usr/bin/env python3
# Expected to fail.
# Needs root.
"""Only a thread's first 32 MiB of files, and what it maps, may take its memory. A file that was ever mapped as shared keeps its memory for good.

A job with a cap of 256 MiB writes files of 40 MiB, and maps, unmaps and closes one at a time, as `numpy.load(mmap_mode="r")` does.
It runs out of memory halfway. `make_resident` in crates/worker/src/thread/linux/large_files.rs turns a file's chunks into blocks,
and `free_unmapped_files` in shared_mappings.rs never turns them back. No fault. With CONTROL=1 the mappings are private."""
import os
from pathlib import Path

from own_limits import keep_in_memory
from rig import Cluster, build, verdict

keep_in_memory(3)
PROGRAM = build(Path(__file__).with_name("maps-files-in-turn.c"))
with Cluster(nodes=2, cpus=1) as cluster:
    status, out, err = cluster.call("run", "--memory", "256MiB", PROGRAM, "--", *["private"] * bool(os.environ.get("CONTROL")), limit=180)
verdict((status, out) == (0, "78\n"), f"status {status}, the output {out!r}, and {err[-300:]!r}")
