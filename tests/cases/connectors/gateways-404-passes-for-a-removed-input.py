#!/usr/bin/env python3
"""A store that is down makes a job wait, and only an input that has changed fails it by name (STORES.md).

While the store behind it restarts, a gateway has no route, and answers a few reads with its own plain 404. The job fails with 125, and says
that its input has been changed or removed, which it has not. CONTROL=1 answers with 502.

Cause: `explain` in crates/objects/src/s3/mod.rs took any 404 but `NoSuchBucket` for a missing object, even one with no S3 error in its body."""
from rig import Cluster, missed, verdict
from s3 import Proxy, S3Server
from store_cases import CONTROL, allowing, reply

server = S3Server()
server.put("in.txt", b"data\n")
proxy, replies = Proxy(server), [reply(502 if CONTROL else 404, "no route\n")] * 4
proxy.on_request = lambda head: replies.pop() if replies and head.startswith("GET /bucket/in.txt") else None
with allowing(Cluster(nodes=2), proxy.endpoint) as cluster:
    status, out, err = cluster.call("run", "--input=s3://bucket/in.txt", "cat", "--", "in.txt", limit=90)
if len(replies) == 4 or status is None:
    missed(f"the job gave {status}, with {len(replies)} errors left to send: {err[-250:]!r}")
verdict((status, out) == (0, "data\n"), f"the job gave {status}, with {err[-250:]!r}")
