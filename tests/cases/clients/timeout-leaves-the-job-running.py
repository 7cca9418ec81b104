#!/usr/bin/env python3
"""A script limits a job with `timeout 3 tidewater run ...`, on a busy machine.

One request to stop should cancel the job and fetch its files (C4, C8). But `timeout` signals its child and then its group, and
`run` takes that for a second interrupt. It leaves before its cancel is sent, so the job runs on, and no file is fetched.
Unaided, that happened in 1 of 20 runs on one core. Here `timeout` gets the lowest priority, and there are five tries.
CONTROL=1 gives `--foreground`, with which `timeout` sends one signal.
"""
# Expected to fail.
import os
import subprocess

from client_rig import CONTROL, PROJECT, need
from rig import BIN, Cluster, until, verdict

need("timeout", "taskset")
with Cluster(nodes=2, cpus=1) as cluster:
    cluster.call("run", "--with=sleep", "bash", "--", "-c", ":")
    for nth in range(5):
        words = ["taskset", "-c", str(min(os.sched_getaffinity(0))), "timeout", *["--foreground"] * CONTROL, "3",
                 BIN, "run", "--with=sleep", "bash", "--", "-c", f"echo 1 > {nth}.txt; echo began; sleep 600"]
        limited = subprocess.Popen(words, cwd=PROJECT, env=os.environ | {"TIDEWATER_CONFIG": str(cluster.config)},
                                   stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        limited.stdout.readline()
        os.sched_setscheduler(limited.pid, os.SCHED_IDLE, os.sched_param(0))
        limited.wait(60)
    until(lambda: all(job["state"] != "running" for job in cluster.listing("jobs")), 10)
    running = sum(job["state"] == "running" for job in cluster.listing("jobs"))
fetched = len(list(PROJECT.glob("*.txt")))
verdict((running, fetched) == (0, 5), f"of five jobs {running} still run, and {fetched} had their files fetched")
