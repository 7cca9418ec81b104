#!/usr/bin/env python3
"""A thread's cache of files makes way for its allocations (CHANGELOG), in a queued job too.

A lasting job holds 100 of the tenant's 300 MiB. A queued one writes a large file, and then allocates 160 MiB, which fits once it sheds its cache.
Another allocates first, and must not wait for one more MiB of cache as it delivers. CONTROL=1 leaves out `--queue`."""
from queue_common import CONTROL, STEPS, info, must
from rig import Cluster, verdict

with Cluster(nodes=2, cpus=1) as cluster:
    must(cluster, "tenant", "set", "default", "--max-memory", "300MiB")
    cluster.detach("--reserve", "100MiB", STEPS, "--", "sleep-ms", 999_000)
    for steps in ["write-kib", 70_000, "hold-mib", 160], ["hold-mib", 160, "write-kib", 70_000]:
        job = cluster.detach(*([] if CONTROL else ["--queue"]), STEPS, "--", *steps)
        status, shown = cluster.call("wait", job, limit=45)[0], info(cluster, job)
        if status != 0:
            verdict(False, f"{steps} is {shown['state']} with {shown['memory_bytes'] >> 20} MiB: {shown['waiting']}")
verdict(True, "both jobs succeeded")
