#!/usr/bin/env python3
"""Each rank writes a file and checkpoints. The power fails, the job is cancelled, and one machine takes a little over two minutes longer than the others to boot.
No disk is lost, so the files must arrive once it is back. (Takes 160 s.)"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("work.c"))
with Cluster(nodes=3) as cluster:
    job = cluster.detach("-n", 6, program, "--", "notes", 10**4)
    if not until(lambda: cluster.call("logs", job)[1].count("saved") == 6, 30):
        cannot_tell("the job did not start")
    slow = cluster.listing("threads", job)[0]["holders"][0]
    cluster.kill(*cluster.nodes)
    cluster.start(*(name for name in cluster.nodes if name != slow))
    time.sleep(8)
    cluster.call("cancel", job, limit=145)
    cluster.start(slow)
    time.sleep(5)
    cluster.call("wait", job)
    status, out, err = cluster.call("fetch", job, "--output-dir", SCRATCH / "fetched")
    verdict(status == 0 and len(out.split()) == 6, f"{len(out.split())} of 6 files were fetched, with status {status}. {err.strip()}")
