#!/usr/bin/env python3
"""Mail that has been received must not decide whether an allocation or a message fits: not while more of it keeps coming, and not
while its receiver replays after a crash. Mail that is still to be received does count, and the allocation then fails instead of waiting for ever.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_suffix(".c"))
FITS, REFUSED = 42, 3
with Cluster(nodes=3, cpus=1) as calm, Cluster(nodes=3, cpus=1) as crashing:
    jobs = {}
    for how, cluster, expected in ("allocate", crashing, FITS), ("stream", calm, FITS), ("message", calm, FITS), ("unread", calm, REFUSED):
        cluster.call("tenant", "add", how, "--max-memory", "400MiB")
        job = cluster.detach("--tenant", how, "-n", 3, "--recovery", "thread", "--checkpoint-every", "never", program, "--", how)
        jobs[how] = cluster, job, expected
    job = jobs["allocate"][1]
    for rank in range(3):
        crashing.call("move", job, "--thread", rank, "--to", f"node{rank}")
    until(lambda: "received" in crashing.call("logs", job)[1], 90) or cannot_tell("the mail was not received")
    crashing.kill("node1")
    for how, (cluster, job, expected) in jobs.items():
        status, _, err = cluster.call("wait", job, limit=120)
        if status != expected:
            verdict(False, f"{how}: status {status} (None is a hang). {err.strip()} {cluster.call('logs', job)[2].strip()}")
    verdict(True, "only mail that was still to be received counted")
