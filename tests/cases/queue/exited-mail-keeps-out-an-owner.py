#!/usr/bin/env python3
"""On each of two nodes a rank has exited, and keeps 160 MiB of mail for one that sleeps. Another tenant's job within its share should get in."""
from pathlib import Path

from queue_common import info, must
from rig import Cluster, build, cannot_tell, until, verdict

NEEDS = build(Path(__file__).with_name("needs.c"), "-pthread")
with Cluster(nodes=2, cpus=1, memory="512MiB") as cluster:
    must(cluster, "tenant", "add", "owner", "--weight", 10)
    for _ in range(2):
        job = cluster.detach("-n", 2, "--recovery", "thread", NEEDS, "--", "piece-kib", 160 << 10, "if-rank", 0, "send", 1, "if-rank", 1, "sleep-ms", 600_000)
        until(lambda job=job: info(cluster, job)["threads"] == 1, 90) or cannot_tell("a sender did not exit")
    job = cluster.detach("--tenant", "owner", "--reserve", "300MiB", NEEDS)
    verdict(cluster.call("wait", job, limit=60)[0] == 0, f"the owner's job waits for {info(cluster, job)['waiting']}")
