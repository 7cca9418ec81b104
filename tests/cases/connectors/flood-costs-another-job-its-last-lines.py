#!/usr/bin/env python3
"""An ending job waits for a living thread's output, however long that is queued behind other output.

A job of 500 ranks prints as fast as it can, and the controller takes 2.5 MB of output a second. Another job of that tenant prints a line
and fails. The line waits for its turn for longer than a lost thread's output is awaited. CONTROL=1 has four ranks print.
"""
from pathlib import Path

from rig import Cluster, build, cannot_tell, until, verdict
from store_cases import CONTROL, MIB, Link, about

RANKS = 4 if CONTROL else 500
floods, says_why = build(Path(__file__).with_name("floods.c")), build(Path(__file__).parent.parent / "record/says-why.c")
cluster = Cluster(nodes=1, cpus=2)
cluster.commands["node0"].append("--single-machine")
link = Link(cluster, "head0")
with cluster:
    # The node fetches the program now, before the link is slow.
    cluster.call("run", "-n", 2, says_why)
    link.bytes_per_s, before = 2.5e6, link.carried
    flood = cluster.detach("-n", RANKS, "--checkpoint-every=never", floods)
    until(lambda: link.carried > before + 10 * MIB, 90) or cannot_tell("the flood did not begin")
    job = cluster.detach("-n", 2, says_why)
    is_ending = lambda it: it.get("ended_at") or "is ending" in (it.get("waiting") or "")
    until(lambda: is_ending(about(cluster, job)), 90) or cannot_tell("the job did not fail")
    cluster.call("wait", job, limit=13)
    cluster.call("cancel", "--force", flood)
    link.bytes_per_s = None
    status, _, notices = cluster.call("wait", job)
    printed = cluster.call("logs", job)[1]
if status != 3:
    cannot_tell(f"the job gave {status} and {notices!r}")
verdict(printed == "the input is bad\n", f"its log is {printed!r}, and `wait` says {notices!r}")
