#!/usr/bin/env python3
"""A job fills three nodes, one of them dies, and the job is cancelled once. The lost rank's file needs a replay, for which there is no room.
If it recovers alone, another rank must make way. If the job recovers as a whole, it must wait for the node, and say so. Every file must be whole."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import SCRATCH, Cluster, build, cannot_tell, until, verdict

program = build(Path(__file__).with_name("full-ranks.c"))
for recovery in "thread", "job":
    with Cluster(nodes=3, memory="320MiB") as cluster:
        job = cluster.detach("-n", 3, "--recovery", recovery, "--checkpoint-every", "never", program)
        until(lambda job=job: cluster.call("logs", job)[1].count("written") == 3, 60) or cannot_tell("the job did not start")
        cluster.kill("node0")
        cluster.call("cancel", job, limit=35)
        if recovery == "job" and (about := cluster.listing("jobs")[0])["exit_status"] is None:
            if "`tidewater cancel` takes the files as they are" not in about["waiting"]:
                verdict(False, f"the job does not say how to give up: {about['waiting']}")
            cluster.start("node0")
        ended = cluster.call("wait", job)[0]
        status, _, err = cluster.call("fetch", job, "--output-dir", recovery)
        lines = sorted(len(path.read_text().split()) for path in (SCRATCH / recovery).glob("result*"))
        if (ended, status, lines) != (130, 0, [20] * 3):
            verdict(False, f"with --recovery {recovery} the job gave {ended} and fetch {status}, and the files have {lines} of 20 lines. {err.strip()}")
verdict(True, "every file was whole")
