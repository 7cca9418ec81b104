#!/usr/bin/env python3
"""A queued job that only a drained node could hold must not stop its tenant's other queued jobs (Q7, Q5).

The cluster has one large node and two small ones. A tenant runs an array whose tasks each reserve more than a small
node has, and the operator drains the large node. The tenant then queues a tiny job.

The tiny job should overtake the array and run at once, since the small nodes are idle. It never starts, and `jobs` says
only that it waits for its turn. CONTROL=1 leaves out the drain."""
# Expected to fail.
from queue_common import CONTROL, STEPS, info, must, set_memory
from rig import Cluster, verdict

cluster = Cluster(nodes=3, cpus=1, memory="512MiB")
set_memory(cluster, "node0", "2GiB")
with cluster:
    first = cluster.detach(STEPS, "--", "sleep-ms", 4000)
    large = cluster.detach("--after", first, "--array", "0-3%1", "--reserve", "600MiB", STEPS, "--", "sleep-ms", 60_000)
    if not CONTROL:
        must(cluster, "drain", "node0")
    must(cluster, "wait", first)
    tiny = cluster.detach("--queue", STEPS, "--", "say", 0)
    status = cluster.call("wait", tiny, limit=40)[0]
    found = f"the tiny job: status {status}, {info(cluster, tiny)['waiting']!r}; the array: {info(cluster, large)['waiting']!r}"
verdict(status == 0, found)
