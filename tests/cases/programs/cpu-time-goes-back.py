#!/usr/bin/env python3
"""A program watches its CPU time with times(). Its node is paused for a second, and later killed. The CPU time must never fall."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

HERE = pathlib.Path(__file__).resolve().parent
program = build(HERE / "clocks.c")
with Cluster(nodes=3, cpus=1) as cluster:
    job = cluster.detach(program, "--", "times")
    if not until(lambda: cluster.call("logs", job)[1], 20):
        cannot_tell("the job did not start")
    node = cluster.listing("threads", job)[0]["node"]
    for _ in range(2):
        cluster.signal(signal.SIGSTOP, node)
        time.sleep(1)
        cluster.signal(signal.SIGCONT, node)
        time.sleep(1)
    cluster.kill(cluster.listing("threads", job)[0]["node"])
    status, out, _ = cluster.call("logs", "-f", job, limit=90)
if status is None:
    cannot_tell("the job did not end")
falls = [line for line in out.splitlines() if line.startswith("BACK")]
verdict(not falls, falls[0] if falls else "the CPU time never fell")
