#!/usr/bin/env python3
"""A tenant with a tiny weight starts 14,000 threads on a busy node. Their births take its worker far past its rate, so the node stops it
most of the time, and a move waits behind them. The worker is honest, and must not be killed for answering late.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program, spinner = build(pathlib.Path(__file__).resolve().parent / "ordinary.c"), build("tests/programs/native/behave.c", "-lm")
with Cluster(nodes=2, cpus=0.2, memory="8GiB") as cluster:
    cluster.call("tenant", "add", "light", "--weight", 0.001)
    cluster.detach("-n", 2, spinner, "--", "spin")
    cluster.call("drain", "node1")
    time.sleep(3)
    job = cluster.detach("--tenant", "light", "-n", 14000, program, "--", "rest")
    time.sleep(3)
    cluster.call("undrain", "node1")
    cluster.call("move", job, "--to", "node1", limit=45)
    kills = [line for node in cluster.nodes for line in cluster.log(node).splitlines() if "the worker of job" in line]
    verdict(not kills, kills[0][-120:] if kills else "no worker was killed")
