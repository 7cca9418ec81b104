#!/usr/bin/env python3
"""Tasks that are on disk use no CPU, so they must not keep their tenant's other arrays from idle ones (P4). No fault.

A borrower's two tasks are suspended for an owner, which sleeps. All CPUs and 200 MiB are free. The borrower then queues two tasks of
1 MiB. CONTROL=1 makes the suspended tasks two plain jobs."""
from needy_jobs import submit
from queue_common import CONTROL, must
from rig import Cluster, cannot_tell, until, verdict

with Cluster(nodes=2, cpus=1, memory="512MiB") as cluster:
    must(cluster, "tenant", "add", "owner", "--weight", 9)

    def total(field):
        return sum(it[field] for it in cluster.listing("jobs"))

    for flags in ["", ""] if CONTROL else ["--array 1-2"]:
        submit(cluster, flags, "map-mib 300 sleep-ms 100000000")
    until(lambda: total("memory_bytes") > 600 << 20, 90) or cannot_tell("the borrower has no memory")
    submit(cluster, "--tenant owner -n 2", "map-mib 350 sleep-ms 100000000")
    until(lambda: total("suspended_threads") == 2, 90) or cannot_tell("the borrower was not suspended")
    status = cluster.call("wait", submit(cluster, "--array 1-2 --name tiny", "say 1"), limit=70)[0]
verdict(status == 0, f"the tiny array's status after up to 70 s is {status}")
