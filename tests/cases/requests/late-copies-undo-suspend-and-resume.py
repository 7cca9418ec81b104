#!/usr/bin/env python3
"""A connection stalls as `suspend` or `resume` sends its request. The command repeats it on another, and succeeds.

The user then gives the opposite command, which returns too, and the stalled connection recovers. Any request may be repeated,
`resume` lets a job go on, and `suspend` keeps it on disk. But the resumed job goes back on disk for good, and the
suspended one runs. CONTROL=1 loses the stalled bytes instead.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from late_copy import Stall
from rig import Cluster, cannot_tell, until, verdict


def states():
    return [job["state"] for job in cluster.listing("jobs")]


with Cluster() as cluster, ThreadPoolExecutor(2) as pool:
    jobs = [cluster.detach("sleep", "--", 600) for _ in range(2)]
    cluster.call("suspend", jobs[1])
    stalls = [Stall(cluster, nth=2), Stall(cluster)]
    list(pool.map(Stall.succeed, stalls, ["suspend", "resume"], jobs))
    cluster.call("resume", jobs[0])
    cluster.call("suspend", jobs[1])
    if not until(lambda: states() == ["running", "suspended"], 10):
        cannot_tell(f"the jobs are {states()}")
    for stall in stalls:
        stall.recover()
    time.sleep(4)
    verdict(states() == ["running", "suspended"], f"the job that was last resumed and the one that was last suspended are {states()}")
