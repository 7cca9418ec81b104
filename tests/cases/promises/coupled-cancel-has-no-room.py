#!/usr/bin/env python3
"""A job that recovers as a whole fills its cluster, and a node dies for good. Its last cut has all its files, so one cancel must deliver them, though no
new cut can be taken."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import Cluster, build, cannot_tell, until, verdict

program = build(Path(__file__).parent.parent / "programs/leftovers.c")
with Cluster(nodes=3, memory="1GiB") as cluster:
    job = cluster.detach("-n", 3, "--recovery", "job", program, "--", "large", 600)
    until(lambda: cluster.call("logs", job)[1].count("saved") == 3, 120) or cannot_tell("the job did not start")
    cluster.kill(cluster.listing("threads", job)[0]["node"])
    if cluster.call("cancel", job, limit=90)[0] is None:
        verdict(False, f"the job did not end: {cluster.listing('jobs')}")
    status, out, err = cluster.call("fetch", job, "--output-dir", "fetched")
    verdict(status == 0 and len(out.split()) == 3, f"{len(out.split())} of 3 files were fetched, with status {status}. {err.strip()}")
