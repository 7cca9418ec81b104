#!/usr/bin/env python3
# Expected to fail.
"""Two ranks each send the other 100,000 messages of 8 bytes, 0.8 MB in all, and then receive.
The documents say that a send blocks only when it is 4 MiB ahead, so the job should end. It waits for ever.
If the limit is kept, and docs/PROGRAMS.md says that each message counts 96 bytes more, this case passes too.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent))
from rig import *

HERE = Path(__file__).resolve().parent
program = build(HERE / "exchange.c")
with Cluster(nodes=3) as cluster:
    if cluster.call("run", "-n", 2, program, "--", 1000, 800)[0] != 0:
        cannot_tell("the same bytes fail in fewer messages too")
    status, out, err = cluster.call("run", "-n", 2, program, "--", 100_000, 8, limit=40)
    is_documented = "96 bytes" in Path("docs/PROGRAMS.md").read_text()
    verdict(status is not None or is_documented, f"{'it still ran after 40 s' if status is None else 'status ' + str(status)} {err.strip()}")
