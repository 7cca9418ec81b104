#!/usr/bin/env python3
# Runs alone.
"""A lone thread has about 20 s of work, and default settings. It is moved after each restore, and its node restarts each time that it has run for 6 s.
It must end with the native answer within twelve such turns."""
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import SCRATCH, Cluster, build, cannot_tell, verdict

source = Path(__file__).with_name("long-sum.c")
subprocess.run(["gcc", "-O2", source, "-o", SCRATCH / "native"], check=True)
program, native = build(source), subprocess.Popen([SCRATCH / "native", "1000"], stdout=subprocess.PIPE, text=True)
with Cluster(nodes=3) as cluster:
    job = cluster.detach(program, "--", 1000)
    for turn in range(12):
        if (status := cluster.call("wait", job, limit=6)[0]) is not None:
            break
        for node in [it["node"] for it in cluster.listing("threads", job)]:
            cluster.kill(node)
            cluster.start(node)
            cluster.call("health", "--wait")
            cluster.call("move", job, "--to", node)
    answer, right = cluster.call("logs", job)[1], native.communicate()[0]
    turn > 1 or cannot_tell("the work was done too soon")
    verdict((status, answer) == (0, right), f"after {turn} restarts the job had status {status}, and printed {answer!r} for {right!r}")
