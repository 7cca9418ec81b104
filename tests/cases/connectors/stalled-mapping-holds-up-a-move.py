#!/usr/bin/env python3
"""A store stalls under calls that take their bytes from a mapping of an input, or that make a writable mapping of it.

A thread that waits for an input can be moved. But these held up their workers, which were killed after 30 s.
"""
from connector_rig import allowing

# isort: split
import time
from pathlib import Path

from rig import Cluster, build, cannot_tell, until, verdict
from s3 import Proxy, S3Server, error_reply

program, server = build(Path(__file__).with_name("from-a-mapping.c")), S3Server()
server.put("data", bytes((8 << 20) - 3) + b"whole\n")
proxy, wrong = Proxy(server), {}
with allowing(Cluster(nodes=2), proxy.endpoint) as cluster:
    proxy.on_request = lambda head: error_reply(503, "SlowDown") if f"bytes={8 << 20}-" in head else None
    jobs = {way: cluster.detach("--input=s3://bucket/data", program, "--", way) for way in ["stream", "pipe", "file", "large", "copy"]}
    if not until(lambda: all(cluster.call("logs", job)[2] for job in jobs.values()), 30):
        cannot_tell("the jobs did not start")
    time.sleep(2)
    for way, job in jobs.items():
        if any(cluster.call("move", job, "--to", node, limit=20)[0] != 0 for node in cluster.nodes):
            wrong[way] = "was not moved"
    proxy.behave()
    for way, job in jobs.items():
        if (ended := (cluster.call("wait", job)[0], cluster.call("logs", job)[1])) != (0, "whole\n"):
            wrong[way] = ended
verdict(not wrong, wrong or "each job was moved while it waited, and then gave its bytes")
