#!/usr/bin/env python3
"""Two jobs sleep 40 times for a second, one in its main thread and one in a pthread. Their node is killed after 35 s.
Each must repeat less than 10 s of sleep."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

HERE = pathlib.Path(__file__).resolve().parent
program = build(HERE / "clocks.c")
with Cluster(nodes=3) as cluster:
    jobs = [cluster.detach("--checkpoint-every", "10m", program, "--", how) for how in ("alone", "pthread")]
    time.sleep(2)
    for job in jobs:
        cluster.call("move", job, "--to", "node0")
    time.sleep(33)
    if any(cluster.listing("threads", job)[0]["node"] != "node0" for job in jobs):
        cannot_tell("a thread has left node0")
    cluster.kill("node0")
    killed_at, took = time.time(), []
    for job in jobs:
        cluster.call("wait", job, limit=70)
        took.append(round(time.time() - killed_at))
if took[0] > 25:
    cannot_tell(f"even the control took {took[0]} s")
verdict(took[1] <= 25, f"with 5 s left to sleep, the job without pthreads ended {took[0]} s after the crash, and the other {took[1]} s")
