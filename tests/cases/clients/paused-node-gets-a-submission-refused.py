#!/usr/bin/env python3
"""One node of three pauses just as a script submits forty jobs that use a healthy shared folder.

A machine that pauses should cost only time (F1, D7). But a check that goes to that node uses up the 4 s of retries, so no other
node is asked, and `run` is refused with 125. CONTROL=1 pauses no node.
"""
# Expected to fail.
import signal
from concurrent.futures import ThreadPoolExecutor

from rig import Cluster, verdict
from store_rig import CONTROL, SHARED, allowing


def submit(nth):
    return cluster.call("run", "--detach", f"--input={SHARED.as_uri()}/in.txt", f"--output={SHARED.as_uri()}/out{nth}", "true")


(SHARED / "in.txt").write_text("1\n")
with allowing(Cluster()) as cluster, ThreadPoolExecutor(40) as pool:
    list(pool.map(submit, range(40)))
    if not CONTROL:
        cluster.signal(signal.SIGSTOP, "node2")
    refusals = [err for status, _, err in pool.map(submit, range(40)) if status != 0]
verdict(not refusals, f"{len(refusals)} of 40 submissions were refused, with {set(refusals)}")
