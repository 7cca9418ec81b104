#!/usr/bin/env python3
"""A user has done step 1 of the upgrade, so the command line is new, and the cluster still runs 0.1.0. The user runs a job with
`--array`, `--output`, and `--after` a job that has failed.

`run` should refuse, with 125. The old controller ignores the fields that it does not know. So the program runs at once,
and once, with no index. Nothing is published or fetched, and `run` exits with 0. CONTROL=1 has a new cluster.
"""
import sys

import rig
from client_rig import CONTROL, PROJECT, write
from rig import Cluster, build, skip, verdict

sys.path.insert(0, "tests/cases/upgrade")
from past_releases import FIRST

if not FIRST.prepare():
    skip(FIRST.no_history)
write({"step.c": '#include <stdio.h>\nint main(int count, char **words) { puts("ran"); fputs("42", fopen("result.txt", "w")); return count > 1; }\n'})
program, new = build(PROJECT / "step.c"), rig.BIN
rig.BIN = new if CONTROL else FIRST.binary
with Cluster(nodes=2) as cluster:
    rig.BIN = new
    cluster.call("tenant", "set", "default", "--stores", PROJECT.as_uri())
    failed = cluster.call("run", "--detach", program, "--", "fail")[1].strip() or "0"
    status, out, err = cluster.call("run", "--array=0-9", f"--after={failed}", f"--output={PROJECT.as_uri()}/out", program, cwd=PROJECT)
verdict((status, out) == (125, ""), f"run gave {status}, {out!r} and {err!r}, and left the results {list(PROJECT.rglob('result.txt*'))}")
