#!/usr/bin/env python3
"""A store passes on the rate limit of its key service as KMS gives it, which is 400 `ThrottlingException`.
One read of a running job is answered so.

A store that throttles makes a job wait. The job fails with 125, and blames the user's credentials. CONTROL=1 answers 503 `SlowDown`.
"""
from connector_rig import CONTROL, allowing

# isort: split
from rig import Cluster, cannot_tell, verdict
from s3 import Proxy, S3Server, error_reply

server = S3Server()
server.put("in.txt", b"data\n")
proxy, replies = Proxy(server), [error_reply(503, "SlowDown") if CONTROL else error_reply(400, "ThrottlingException")]
proxy.on_request = lambda head: replies.pop() if replies and head.startswith("GET /bucket/in.txt") else None
with allowing(Cluster(), proxy.endpoint) as cluster:
    status, out, err = cluster.call("run", "--input=s3://bucket/in.txt", "cat", "--", "in.txt", limit=30)
if replies:
    cannot_tell("the job did not read")
verdict((status, out) == (0, "data\n"), f"the job gave {status}, with {err[-250:]!r}")
