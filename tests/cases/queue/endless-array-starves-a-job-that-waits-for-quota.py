#!/usr/bin/env python3
"""A large job must not starve (QUEUE.md). No fault.

Quota 400 MiB, a long job of 80, and a long array of 10 MiB tasks of 4 s. A queued job asks for 300 MiB, which fit beside the long job.
It must get them once the tasks that it found running have ended. CONTROL=1 leaves the long job out."""
import time

from needy_jobs import submit
from queue_common import CONTROL, must
from rig import Cluster, verdict

with Cluster(nodes=2, cpus=2) as cluster:
    must(cluster, "tenant", "set", "default", "--max-memory", "400MiB")
    CONTROL or submit(cluster, "--name lasting", "map-mib 80 sleep-ms 100000000")
    stagger = " ".join(f"if-task {it} sleep-ms {it * 250}" for it in range(1, 17))
    array = submit(cluster, "--array 1-100000%16", f"map-mib 10 {stagger} sleep-ms 4000")
    time.sleep(8)
    job = submit(cluster, "--queue --name large", "map-mib 300")
    began = time.time()
    status = cluster.call("wait", job, limit=60)[0]
verdict(status == 0, f"the large job's status after {time.time() - began:.0f} s is {status}")
