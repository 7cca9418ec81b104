#!/usr/bin/env python3
"""A tenant with a quota of 16 threads runs an array of short tasks with `--output s3://...`, and its S3 server goes down.

The array should wait (D7), and cost the leader about a tenth of its time at most (I14), so that other tenants' jobs run as before.
Instead a finished task that waits to be published holds no quota, so ever more tasks start. The leader walks all of them again and again
under its lock, until it does little else. With CONTROL=1 the server stays up.
"""
# Expected to fail.
import time

from rig import Cluster, build, verdict
from s3 import S3Server
from tenants_rig import CONTROL, ORDINARY, ask, tenant

server, program = S3Server(), build(ORDINARY)
with Cluster(nodes=3, cpus=1) as cluster:
    lab = tenant(cluster, "lab", "--max-threads", 16, "--max-memory", "256MiB", "--max-storage", "16MiB", "--stores", server.endpoint)
    other = tenant(cluster, "other")

    def seconds_to_say_hello() -> float:
        began = time.time()
        cluster.call("run", program, "--", "say", "hello", config=other, limit=20)
        return time.time() - began

    def deciding_s() -> float:
        return ask(cluster, cluster.config, "GET", "/v1/cluster")[1]["effort"]["deciding_s"]

    before = min(seconds_to_say_hello() for _ in range(3))
    array = cluster.detach("--array", "0-99999", "--output", "s3://bucket/out/", program, "--", "leave", "result", config=lab)
    if not CONTROL:
        server.stop()
    start, part, held = time.time(), 0, 0
    while (part < 0.4 or held < 200) and time.time() < start + (130 if held > 100 else 30):
        began, spent = time.time(), deciding_s()
        time.sleep(10)
        part = (deciding_s() - spent) / (time.time() - began)
        held = ask(cluster, cluster.config, "GET", f"/v1/jobs/{array}")[1]["tasks"]["running"]
    during = min(seconds_to_say_hello() for _ in range(3))
    verdict(held < 200 or part < 0.2, f"after {time.time() - start:.0f} s, {held} tasks had not ended, and the leader held its lock for {part:.0%} of the time; "
            f"the other tenant's trivial job took {during:.2f} s, and {before:.2f} s before")
