#!/usr/bin/env python3
"""A store that throttles makes a job wait, and one that refuses fails it with the store's error code (STORES.md).

S3 passes on the errors of an encrypted bucket's key service with `KMS.` before their codes. For a second or two, reads get 400
`KMS.ThrottlingException`. The job fails with 125, the code "KMS", and advice to check its credentials. CONTROL=1 leaves the prefix out.

Cause: `Rejection::read` in crates/objects/src/http.rs kept a code only up to its first character that is no letter or digit, so
`is_temporary` never saw the word that it looks for."""
from rig import Cluster, missed, verdict
from s3 import Proxy, S3Server, error_reply
from store_cases import CONTROL, allowing

server = S3Server()
server.put("in.txt", b"data\n")
# One for each node that may be asked for its opinion.
proxy, replies = Proxy(server), [error_reply(400, "ThrottlingException" if CONTROL else "KMS.ThrottlingException")] * 4
proxy.on_request = lambda head: replies.pop() if replies and head.startswith("GET /bucket/in.txt") else None
with allowing(Cluster(nodes=2), proxy.endpoint) as cluster:
    status, out, err = cluster.call("run", "--input=s3://bucket/in.txt", "cat", "--", "in.txt", limit=90)
if len(replies) == 4 or status is None:
    missed(f"the job gave {status}, with {len(replies)} errors left to send: {err[-250:]!r}")
verdict((status, out) == (0, "data\n"), f"the job gave {status}, with {err[-250:]!r}")
