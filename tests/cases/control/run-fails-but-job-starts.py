#!/usr/bin/env python3
"""The controller admits a job, and then no reply of its gets through for 25 s. `run` must wait, and name the job.
If it failed, the job would run unwatched, and a script that tried again would have started it twice."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *
from relay import relayed

program, admitted_at = build(Path(__file__).with_name("jobs.c")), []


def is_cut_off():
    if not admitted_at and "job admitted" in cluster.log("head0"):
        admitted_at.append(time.time())
    return admitted_at and time.time() < admitted_at[0] + 25


with Cluster(nodes=2) as cluster:
    status, out, err = cluster.call("run", "--detach", program, "--", "file-and-wait", 0, config=relayed(cluster, is_cut_off), limit=120)
    if not admitted_at:
        cannot_tell("no reply was lost")
    jobs = [job["id"] for job in cluster.listing("jobs")]
    verdict(status == 0 and jobs == [out.strip()], f"run had status {status} ({err.strip()}), and the jobs are {jobs}")
