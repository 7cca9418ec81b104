#!/usr/bin/env python3
# Expected to fail.
"""A job that waits says why, in `tidewater jobs`.

The syncs of one node stall for 20 s, and a thread with a copy there waits in `checkpoint` all that time. `jobs` shows it as running, with no reason.
A disk counts as hung only after 30 s, and that time doubles with each stall, up to 16 minutes.

Its node does report the wait (`awaits_checkpoint`), and `--time` goes by that, but `State::cause_of_wait` in controller/src/state/job_views.rs
does not look at it. CONTROL=1 leaves the disk alone.
"""
import time
from pathlib import Path

from listings import job_row
from rig import Cluster, build, cannot_tell, until, verdict
from stalled_syncs import may_stall, stalled

program = build(Path(__file__).with_name("counts-and-saves.c"))
with may_stall(Cluster(nodes=2)) as cluster:
    job = cluster.detach(program)
    lines = lambda: cluster.call("logs", job)[1].count("\n")
    until(lines, 120) or cannot_tell("the job did not start")
    with stalled("node1"):
        time.sleep(1)
        first = lines()
        # One more line may have been on its way.
        news = until(lambda: lines() > first + 2 and "it went on" or job_row(cluster, job)["waiting"], 20)
    verdict(news, news or "the job stood still for 20 s, and `jobs` gave no reason")
