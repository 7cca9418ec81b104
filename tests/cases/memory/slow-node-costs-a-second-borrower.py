#!/usr/bin/env python3
"""Three borrowers fill a node each, and an owner's job needs one of them suspended. The node that is ordered to do that stands still for
some seconds, well within its lease, as it may on a crowded host. No second borrower may be suspended meanwhile."""
import re
import signal
import time

from rig import Cluster, cannot_tell, until, verdict
from ring_jobs import RING, info, start

cluster = Cluster(nodes=3, memory="250MiB")
cluster.commands["head0"] += ["--lease", "30s"]
cluster.env["head0"] = {"TIDEWATER_LOG": "info,tidewater_controller::state::memory=debug"}
with cluster:
    cluster.call("tenant", "add", "owner", "--weight", 100)
    # The smallest frees least that is not needed, on the node with most room, so it is the first choice.
    borrowers = [start(cluster, 1, mib, 10**6, 500) for mib in (165, 165, 150)]
    until(lambda: info(cluster, borrowers[-1])["memory_bytes"] >= 150 << 20, 60) or cannot_tell("its memory was not reported")
    node = cluster.listing("threads", borrowers[-1])[0]["node"]
    cluster.signal(signal.SIGSTOP, node)
    job = cluster.detach("--tenant", "owner", "--queue", "--reserve", "120MiB", RING, "--", 100, 10**6, 500)
    until(lambda: "suspending" in cluster.log("head0"), 20)
    time.sleep(4)
    ordered = re.findall(r"suspending \d+ threads on \w+", cluster.log("head0"))
    cluster.signal(signal.SIGCONT, node)
    until(lambda: "held" in cluster.call("logs", job)[1], 60) or cannot_tell(f"the owner did not start: {info(cluster, job)}")
verdict(len(ordered) == 1, f"while {node} stood still, the leader's orders were {ordered}")
