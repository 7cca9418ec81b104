#!/usr/bin/env python3
"""A job leaves a file `result`, and others that cannot have their own names on the user's disk: a name has 300 bytes, or a file is in a folder `log`
while another rank has a file `log`, or two ranks write one name of 250 bytes. `fetch` must succeed, and get every file that the job made."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

HERE = pathlib.Path(__file__).resolve().parent
program = build(HERE / "names.c")
blocked = []
with Cluster(nodes=2) as cluster:
    for how, ranks, least in (("long", 1, 1), ("clash", 2, 3), ("shared", 2, 3)):
        job = cluster.detach("-n", ranks, program, "--", how)
        if cluster.call("wait", job)[0] != 0:
            cannot_tell("the job did not succeed")
        for flags in ([], ["--overwrite"]):
            status, _, err = cluster.call("fetch", job, "--output-dir", how, *flags)
            files = [path for path in (SCRATCH / how).rglob("*") if path.is_file()]
            if status != 0 or len(files) < least or not (SCRATCH / how / "result").exists():
                blocked.append(f"{how}: ...{err.strip()[-50:]}")
verdict(not blocked, f"not every file was fetched: {blocked}" if blocked else "every file was fetched")
