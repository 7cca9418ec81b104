#!/usr/bin/env python3
"""A job of three ranks that print is suspended, and one of its three nodes is lost. A cancel brings two ranks back to deliver their last output.
They keep their memory, so the third has no room. The job must still end. CONTROL=1 loses no node."""
import os
import sys
from pathlib import Path

from rig import Cluster, build, cannot_tell, missed, until, verdict

program = build(Path(__file__).with_name("ticks.c"))
with Cluster(nodes=3, memory="256MiB") as cluster:
    job = cluster.detach("-n", 3, "--reserve=150MiB", "--recovery=job", program, "--", 1)
    until(lambda: cluster.call("logs", job)[1].count("\n") > 3000 and len({it["node"] for it in cluster.listing("threads", job)}) == 3, 60) or cannot_tell("the job did not spread")
    if cluster.call("suspend", job)[0] != 0:
        cannot_tell("the job was not suspended")
    if not os.environ.get("CONTROL"):
        cluster.kill("node2")
        until(lambda: any(it["state"] == "down" for it in cluster.listing("nodes")), 60) or missed("the node is not down")
    cluster.call("cancel", job, limit=90)
    if "whole" in sys.argv:
        notices = cluster.call("wait", job)[2]
        verdict("lost or silent" not in notices, f"`wait` says {notices!r}")
    about = cluster.listing("jobs", job)[0]
    verdict(about["state"] == "cancelled", f"after its cancel the job is {about['state']}: {about['waiting']}")
