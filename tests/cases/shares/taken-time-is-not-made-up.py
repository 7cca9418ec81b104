#!/usr/bin/env python3
# Expected to fail.
# Needs root.
# Runs alone.
"""A node offers one CPU of four cores, and its host takes all four away for 40 ms in every 100. That leaves more than the node offers, so
its tenants are due their whole shares. They get about a quarter less: a worker saves up its rate for only 20 ms, and a node hands out at most
a quarter more than it offers. With CONTROL=1 nothing is taken."""
import os
import subprocess
import sys
import time

from rig import verdict
from share_rig import CONTROL, Shared

HOST = """
import os, sys, time
os.sched_setaffinity(0, {int(sys.argv[1])})
os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
if os.fork():  # So that it is no part of the case.
    sys.exit()
while (now := time.monotonic()) < float(sys.argv[2]):
    if now % 0.1 > 0.04:
        time.sleep(0.1 - now % 0.1)
"""
SECONDS = 15

with Shared([1], {"heavy": 3, "light": 1}, node_flags=["--single-machine"]) as cluster:
    for tenant in cluster.weights:
        cluster.submit(tenant, 4, "spin", 1)
    time.sleep(3)
    end = time.monotonic() + SECONDS + 2
    for core in [] if CONTROL else os.sched_getaffinity(0):
        subprocess.run([sys.executable, "-c", HOST, str(core), str(end)], check=True)
    window = cluster.window({"heavy": 0.75, "light": 0.25}, seconds=SECONDS)
    time.sleep(max(0, end - time.monotonic()))
    verdict(all(map(window.is_kept, window.due)), "; ".join(map(window.describe, window.due)))
