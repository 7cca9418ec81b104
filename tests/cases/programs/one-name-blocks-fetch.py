#!/usr/bin/env python3
# Expected to fail.
"""A job leaves a file `result`, and another that cannot be made on the user's disk: its name has 300 bytes, which Linux would have refused,
or it is in a folder `log` while another rank has a file `log`. That should cost at most that one file.
`run` and `fetch` stop at it every time, so `result` can never be fetched."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

HERE = pathlib.Path(__file__).resolve().parent
program = build(HERE / "names.c")
blocked = []
with Cluster(nodes=2) as cluster:
    for how, ranks in (("long", 1), ("clash", 2)):
        job = cluster.detach("-n", ranks, program, "--", how)
        if cluster.call("wait", job)[0] != 0:
            cannot_tell("the job did not succeed")
        _, _, err = cluster.call("fetch", job, "--output-dir", how)
        if not (SCRATCH / how / "result").exists():
            blocked.append(f"{how}: ...{err.strip()[-50:]}")
verdict(not blocked, f"`result` was not fetched: {blocked}" if blocked else "`result` was fetched both times")
