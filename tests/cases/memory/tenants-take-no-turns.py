"""A job that recovers as a whole needs more than its tenant's half of the memory. A tenant of equal weight takes its own half, for good.
The first should still get turns, and so its share of CPU (P4). With CONTROL=1 both fit."""
import os
import time

from rig import Cluster, until, verdict
from ring_jobs import info, start

with Cluster(nodes=2, memory="1GiB" if os.environ.get("CONTROL") else "200MiB") as cluster:
    cluster.call("tenant", "add", "other")
    job = start(cluster, 2, 120, 10**6, 100, options=("--recovery", "job"))
    start(cluster, 2, 55, 10**6, 100, options=("--tenant", "other"))
    time.sleep(5)
    progress = lambda: info(cluster, job).get("progress", 0)
    before = progress()
    until(lambda: progress() > before + 20, 60)
    verdict(progress() > before + 20, f"the first job's ranks did {progress() - before} rounds between them")
