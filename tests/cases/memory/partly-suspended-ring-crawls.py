"""The owner keeps half of the memory for good, and the borrower's ring of ranks no longer fits. Its 600 rounds are 15 s of work, and should end in 90.
With CONTROL=1 there is no owner."""
import os

from rig import Cluster, verdict
from ring_jobs import info, start

RANKS, ROUNDS = 12, 600
with Cluster(nodes=2, memory="200MiB") as cluster:
    cluster.call("tenant", "add", "owner")
    borrower = start(cluster, RANKS, 18, ROUNDS, 25, options=("--recovery", "thread"))
    if not os.environ.get("CONTROL"):
        start(cluster, 2, 55, 1, 1000000, options=("--tenant", "owner"))
    status = cluster.call("wait", borrower, limit=90)[0]
    verdict(status == 0, f"the ring did {info(cluster, borrower).get('progress', 0) // RANKS} of its {ROUNDS} rounds")
