#!/usr/bin/env python3
"""A job that runs after another finds the folder as that one left it.

Trigger: the first clears its output folder by way of `/job`. With CONTROL=1 the path is relative.
Cause: such a removal was not handed over, so the later job read the stale file too, with status 0 and no notice."""

import os

from rig import SCRATCH, Cluster, verdict

work = SCRATCH / "work"
(work / "out").mkdir(parents=True)
(work / "out/9.tsv").write_text("stale\n")
os.environ["XDG_STATE_HOME"] = str(SCRATCH / "state")
out = "out" if os.environ.get("CONTROL") else "/job/out"
script = f"rm -rf {out}; mkdir {out}; echo new > {out}/1.tsv"
with Cluster(nodes=2, cpus=1) as cluster:
    tools = "--with=rm", "--with=mkdir"
    first = cluster.detach(*tools, "sh", "--", "-c", script, cwd=work)
    words = "--after", first, "--with=cat", "sh", "--", "-c", "cat out/*"
    got = cluster.call("run", *words, cwd=work)
verdict(got[:2] == (0, "new\n"), f"the later job gave {got}")
