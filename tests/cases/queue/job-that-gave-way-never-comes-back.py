#!/usr/bin/env python3
"""A job that has given way "goes on once it fits" (QUEUE.md), even while a younger job waits for quota. No fault.

Of 400 MiB, a long job holds 60. A (200, and then 310) gives way to B. A later job asks for 350, so it must wait for the long one.
When B ends, 340 MiB are free, and A must go on. CONTROL=1 leaves the later job out."""
from needy_jobs import submit
from queue_common import CONTROL, info, must
from rig import Cluster, cannot_tell, until, verdict

with Cluster(nodes=2, cpus=2) as cluster:
    must(cluster, "tenant", "set", "default", "--max-memory", "400MiB")
    submit(cluster, "--name lasting", "map-mib 60 sleep-ms 100000000")
    first = submit(cluster, "--queue --name A", "map-mib 200 sleep-ms 12000 map-mib 110")
    second = submit(cluster, "--queue --name B", "map-mib 100 sleep-ms 12000 map-mib 110 sleep-ms 10000")
    CONTROL or submit(cluster, "--queue --name later", "sleep-ms 17000 map-mib 350")
    until(lambda: "made way" in (info(cluster, first)["waiting"] or ""), 90) or cannot_tell("A did not give way")
    must(cluster, "wait", second)
    status = cluster.call("wait", first, limit=70)[0]
verdict(status == 0, f"A's status, up to 70 s after its quota was free, is {status}")
