#!/usr/bin/env python3
"""What is piped into `run` must not show up as one more file in the job's folder, and `/dev/stdin` must not give again what
has been read from the pipe already.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program, empty, wrong = build(pathlib.Path(__file__).with_name("piped.c")), SCRATCH / "empty", []
empty.mkdir()
with Cluster(nodes=2) as cluster:
    for fact in ("files", "rest"):
        want = subprocess.check_output([program, fact], input=b"header\nbody\n", cwd=empty).decode()
        status, got, _ = cluster.call("run", program, "--", fact, input=b"header\nbody\n", cwd=empty)
        if (status, got) != (0, want):
            wrong.append(f"`{fact}` is {got.strip()} and not {want.strip()}, with status {status}")
    verdict(not wrong, "; ".join(wrong) or "both are as in a native run")
