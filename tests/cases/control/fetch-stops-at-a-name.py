#!/usr/bin/env python3
# Expected to fail.
"""A job succeeds, and one of its files cannot have its own name here: it is another rank's folder, or it has no room for `.thread-N`. All the others should still be fetched.
Instead `fetch` stops at that file every time, so the files of all later ranks cannot be had with any command."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("jobs.c"))
with Cluster(nodes=2) as cluster:
    troubles = []
    for case, names in {"folder": ["out", "out/part"], "long": 2 * ["n" * 250]}.items():
        job = cluster.detach("-n", 3, program, "--", "names", *names, "answer.txt")
        if cluster.call("wait", job)[0] != 0:
            cannot_tell("the job did not succeed")
        status, _, err = cluster.call("fetch", "--output-dir", SCRATCH / case, job)
        if not (SCRATCH / case / "answer.txt").exists():
            troubles.append(f"{case}: status {status}, no answer.txt, ...{err.strip()[-45:]}")
    verdict(not troubles, "; ".join(troubles) or "the other files were fetched")
