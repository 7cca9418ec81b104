#!/usr/bin/env python3
"""A stream of long buffered sends must move, and not pile up in its sender. And a short send whose receive is posted must finish,
even if sends that were only polled have used up its receiver's reserve.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(pathlib.Path(__file__).with_name("progress.c"))
with Cluster(nodes=2, cpus=1) as cluster:
    jobs = {how: cluster.detach("--memory", "100MiB", "-n", 3, program, "--", how) for how in ("buffered", "polled")}
    ends = {how: cluster.call("wait", job, limit=90)[0] for how, job in jobs.items()}
    verdict(set(ends.values()) == {0}, f"the jobs' statuses were {ends} (None is a hang)")
