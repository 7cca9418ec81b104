"""A task that fits the quota alone waits for its siblings' quota, also while the controller restarts. It is a race, so the array is run several times."""
import time

from needy_jobs import submit
from queue_common import must
from rig import Cluster, verdict

STEPS = "hold-mib 20 sleep-ms 300 fork 200 hold-mib 0 sleep-ms 300 piece-kib 13312 send 1 sleep-ms 500 receive 1 sleep-ms 300 piece-kib 12000 pool 5 sleep-ms 300"
with Cluster(nodes=3, cpus=3) as cluster:
    must(cluster, "tenant", "set", "default", "--max-memory", "200MiB", "--max-threads", 16)
    for nth in range(8):
        job = submit(cluster, "-n 2 --array 1-5", STEPS)
        for pause in 0.5, 1, 1.5:
            time.sleep(pause + nth / 5)
            cluster.kill("head0")
            cluster.start("head0")
        status, _, err = cluster.call("wait", job, limit=240)
        status == 0 or verdict(False, f"round {nth}: status {status} {' '.join(err.split())}")
verdict(True, "all tasks succeeded")
