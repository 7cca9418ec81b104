#!/usr/bin/env python3
"""A lost thread that waits for another job to end must not keep that job from ending.

Each of three nodes runs a job of 400 MiB, which later takes 80 MiB more. One node dies for good. With an argument, none does.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_suffix(".c"))
with Cluster(nodes=3, memory="600MiB") as cluster:
    jobs = []
    for _ in cluster.nodes:
        jobs.append(cluster.detach(program, "--", 400, 8, 80))
        if not until(lambda: "saved" in cluster.call("logs", jobs[-1])[1], 20):
            cannot_tell("a job did not start")
    if any("granted" in cluster.call("logs", job)[1] for job in jobs):
        cannot_tell("a job ended too soon")
    if not sys.argv[1:]:
        cluster.kill("node2")

    until(lambda: [it["state"] for it in cluster.listing("jobs")] == ["succeeded"] * 3, 45)
    if stuck := [it for it in cluster.listing("jobs") if it["state"] != "succeeded"]:
        verdict(False, f"{len(stuck)} of 3 jobs did not succeed, and {sum(not it['waiting'] for it in stuck)} of those give no reason")
    granted = sum("granted" in cluster.call("logs", job)[1] for job in jobs)
    verdict(granted == 3, f"every job ended, and {granted} of 3 got their memory")
