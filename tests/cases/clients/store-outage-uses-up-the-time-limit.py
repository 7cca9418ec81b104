#!/usr/bin/env python3
"""A job with `--after` and `--time 5s` needs a few milliseconds. Its store is down for 12 s as it is about to start.

A store that is down makes a job wait (D7), and `--time` counts only running time (Q4). But the job ends with 124 and "raise
--time" before its program has run one instruction. CONTROL=1 leaves the store up.
"""
# Expected to fail.
import time

from rig import Cluster, verdict
from s3 import Proxy, S3Server, error_reply
from store_rig import CONTROL, allowing

server = S3Server()
proxy = Proxy(server)
server.put("in/a.txt", b"ACGT\n")
proxy.on_request = lambda _: None if CONTROL else error_reply(503, "ServiceUnavailable")
with allowing(Cluster(), proxy.endpoint) as cluster:
    job = cluster.detach("--after", cluster.detach("true"), "--time=5s", "--input=s3://bucket/in/", "cat", "--", "in/a.txt")
    time.sleep(12)
    proxy.behave()
    status, _, err = cluster.call("wait", job)
    out = cluster.call("logs", job)[1]
verdict((status, out) == (0, "ACGT\n"), f"the job gave {status}, {out!r} and {err!r}")
