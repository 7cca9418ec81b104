#!/usr/bin/env python3
"""A queued job "waits for" quota that others hold (QUEUE.md). No fault.

Quota 400 MiB, and a long job of 150. A job's rank 0 works with 150 MiB for 25 s and frees them. Its rank 1 asks for 150 meanwhile, and must have them then.
A later job asks for 120, of the 100 that are free. CONTROL=1 leaves that one out."""
import time

from needy_jobs import submit
from queue_common import CONTROL, info, must
from rig import Cluster, cannot_tell, until, verdict

with Cluster(nodes=2, cpus=2) as cluster:
    must(cluster, "tenant", "set", "default", "--max-memory", "400MiB")
    submit(cluster, "--name lasting", "map-mib 150 sleep-ms 100000000")
    job = submit(cluster, "--queue --name first -n 2",
                 "if-rank 0 hold-mib 150 sleep-ms 1000 if-rank 1 map-mib 150 if-rank 0 sleep-ms 25000 if-rank 0 hold-mib 0")
    until(lambda: "quota" in (info(cluster, job)["waiting"] or ""), 60) or cannot_tell("rank 1 did not wait")
    CONTROL or submit(cluster, "--queue --name later", "map-mib 120")
    began = time.time()
    status = cluster.call("wait", job, limit=90)[0]
verdict(status == 0, f"the first job's status after {time.time() - began:.0f} s is {status}")
