#!/usr/bin/env python3
"""A job with `--time 8s` needs a moment, but its store throttles its first read for 15 s. It should wait, and not end with 124."""
from connector_rig import allowing

# isort: split
import time

from rig import Cluster, verdict
from s3 import Proxy, S3Server, error_reply

server = S3Server()
server.put("in.txt", b"data\n")
proxy = Proxy(server)
proxy.on_request = lambda head: error_reply(503, "SlowDown") if head.startswith("GET") else None
with allowing(Cluster(), proxy.endpoint) as cluster:
    job = cluster.detach("--time=8s", "--input=s3://bucket/in.txt", "cat", "--", "in.txt")
    time.sleep(15)
    proxy.behave()
    ended = cluster.call("wait", job)[0], cluster.call("logs", job)[1]
verdict(ended == (0, "data\n"), f"the job gave {ended}")
