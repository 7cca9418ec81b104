"""The leader's clock is a year ahead for one job, and is put right. `usage --since` must then leave out old jobs again."""
import time

from rig import cannot_tell, verdict
from stepped_clocks import SteppedCluster

cluster = SteppedCluster(only=["head0"])
with cluster:
    cluster.call("run", "sleep", "--", 5)  # Meanwhile the nodes' clocks are counted.
    cluster.step(365 * 86400)
    statuses = [cluster.call("run", "true")[0]]
    cluster.step(0)
    statuses += [cluster.call("run", "true")[0] for _ in range(5)]
    statuses == [0] * 6 or cannot_tell(f"the jobs gave {statuses}")
    time.sleep(12)
    jobs = cluster.listing("usage", "--since", "2s")[0]["jobs"]
verdict(jobs <= 1, f"no job has run for 12 s, and `usage --since 2s` counts {jobs}")
