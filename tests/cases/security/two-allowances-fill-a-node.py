#!/usr/bin/env python3
"""Two tenants with quotas of 32 MiB take over their workers, and keep 110 MiB each on a node that declares 256 MiB.

That fills the node without passing its bound. Four other tenants then ask for 4 MiB each, and must get it."""
import os
import time
from pathlib import Path

from rig import Cluster, build, cannot_tell, until, verdict

program = build(Path(__file__).with_name("intruder.c"), "-Itests/programs/native")
cluster = Cluster(nodes=1, cpus=1, memory="256MiB")
cluster.commands["node0"].append("--single-machine")


def are_granted(tenants):
    for at in tenants:
        cluster.call("tenant", "set", f"t{at}", "--max-memory", "32MiB")
    return until(lambda: all("ready" in cluster.call("logs", jobs[at])[1] for at in tenants), 60)


with cluster:
    for at in range(6):
        cluster.call("tenant", "add", f"t{at}", "--max-memory", "3MiB")
    jobs = [cluster.detach("--tenant", f"t{at}", "--checkpoint-every", "never", program, "--", "keep", 110) for at in range(6)]
    until(lambda: len(cluster.family("node0")) == 7, 60) or cannot_tell("the jobs did not all start")
    are_granted(range(2)) or cannot_tell("the first two did not get ready")
    for pid in cluster.family("node0")[1:]:
        if any(job in Path(f"/proc/{pid}/cmdline").read_text() for job in jobs[:2]):
            with open(f"/proc/{pid}/mem", "r+b") as worker:
                os.pwrite(worker.fileno(), b"\1", 41 << 40)
    time.sleep(7)
    verdict(are_granted(range(2, 6)), f"{cluster.log('node0').count('of memory unasked')} workers were killed to let the others go on")
