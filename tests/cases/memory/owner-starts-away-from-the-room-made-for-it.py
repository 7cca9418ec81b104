#!/usr/bin/env python3
# Expected to fail.
"""Three borrowers fill a node each, and one is suspended for an owner's job, late, since its node stands still for some seconds. No other may be.
Instead the owner's thread can start on another node. The borrower is then resumed, and a second is suspended. Slow syncs make that likely."""
import signal
import subprocess
import time
from pathlib import Path

from rig import SCRATCH, Cluster, cannot_tell, until, verdict
from ring_jobs import RING, info, start

subprocess.run(["gcc", "-shared", "-fPIC", Path(__file__).with_name("slow-syncs.c"), "-o", SCRATCH / "slow.so"], check=True)
cluster = Cluster(nodes=3, memory="250MiB")
cluster.commands["head0"] += ["--lease", "30s"]
cluster.env["head0"] = {"LD_PRELOAD": str(SCRATCH / "slow.so")}
with cluster:
    cluster.call("tenant", "add", "owner", "--weight", 100)
    # The smallest frees least that is not needed, on the node with most room, so it is the first choice.
    borrowers = [start(cluster, 1, mib, 10**6, 500) for mib in (165, 165, 150)]
    until(lambda: info(cluster, borrowers[-1])["memory_bytes"] >= 150 << 20, 60) or cannot_tell("its memory was not reported")
    node = cluster.listing("threads", borrowers[-1])[0]["node"]
    cluster.signal(signal.SIGSTOP, node)
    job = cluster.detach("--tenant", "owner", "--queue", "--reserve", "120MiB", RING, "--", 100, 10**6, 500)
    time.sleep(4)
    cluster.signal(signal.SIGCONT, node)
    until(lambda: "held" in cluster.call("logs", job)[1], 60) or cannot_tell(f"the owner did not start: {info(cluster, job)}")
    until(lambda: any(info(cluster, it)["suspended_threads"] for it in borrowers), 60)
    time.sleep(2)
    on_disk_s = [info(cluster, it)["thread_time"]["total_s"].get("suspended", 0) for it in borrowers]
verdict(sum(it > 0 for it in on_disk_s) == 1, f"the borrowers have been suspended for {on_disk_s} s")
