#!/usr/bin/env python3
"""A tenant with the least of quotas, and no stores, queues one array whose argument is 4,000 control characters. It asks 64 times for the tasks, and reads no reply.

Its requests under way may each hold "some megabytes" (limits.rs), and it cannot exhaust the leader through the API (I14).
Instead each reply repeats the argument for 2,000 tasks, is built whole, and is kept for as long as the connection is. This case kills the leader at 2 GiB.
With CONTROL=1 the argument is one letter.
"""
# Expected to fail.
import http.client
import ssl
import tomllib
from contextlib import suppress

from rig import Cluster, build, until, verdict
from tenants_rig import CONTROL, ORDINARY, MemoryWatch, tenant

program = build(ORDINARY)
with Cluster(nodes=2) as cluster:
    mallory = tenant(cluster, "mallory", "--max-threads", 1, "--max-memory", "32MiB", "--max-storage", "16MiB")
    array = cluster.detach("--array", "1-2000", program, "--", "a" if CONTROL else "\x01" * 4000, "rest", config=mallory)
    watch, connections = MemoryWatch(cluster, ["head0"], 2048), []
    headers = {"Authorization": "Bearer " + tomllib.loads(mallory.read_text())["token"]}
    with suppress(OSError):
        for _ in range(64):
            connections.append(http.client.HTTPSConnection("127.0.0.1", cluster.port + 1, context=ssl._create_unverified_context(), timeout=30))
            connections[-1].request("GET", f"/v1/jobs/{array}/tasks", headers=headers)
    until(lambda: watch.killed, 30)
    verdict(watch.peaks["head0"] < 700, f"the leader's memory rose to {watch.peaks['head0']} MiB")
