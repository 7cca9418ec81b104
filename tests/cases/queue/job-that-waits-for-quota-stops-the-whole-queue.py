#!/usr/bin/env python3
"""Queued jobs may overtake a running job that waits for memory, into what it would leave over (QUEUE.md). No fault.

Of 400 MiB, a long job holds 150. A queued job allocates 300, so it waits, and would leave 100 over. A queued job of 1 MiB must still run,
since 250 MiB are free. CONTROL=1 has the large job wait in the queue, by `--reserve`."""
from needy_jobs import submit
from queue_common import CONTROL, info, must
from rig import Cluster, cannot_tell, until, verdict

with Cluster(nodes=2, cpus=2) as cluster:
    must(cluster, "tenant", "set", "default", "--max-memory", "400MiB")
    lasting = submit(cluster, "--name lasting", "map-mib 150 sleep-ms 100000000")
    until(lambda: info(cluster, lasting)["memory_bytes"] > 100 << 20, 90) or cannot_tell("the long job has no memory")
    large = submit(cluster, "--queue --name large" + " --reserve 301MiB" * CONTROL, "map-mib 300")
    until(lambda: "quota" in (info(cluster, large)["waiting"] or ""), 90) or cannot_tell("the large job does not wait")
    status = cluster.call("wait", submit(cluster, "--queue --name tiny", "say 1"), limit=45)[0]
verdict(status == 0, f"the tiny job's status after up to 45 s is {status}")
