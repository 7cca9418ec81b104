#!/usr/bin/env python3
"""A store behind a gateway is down for a moment, and the gateway answers one read with 522, Cloudflare's status for that.

A store that is down makes a running job wait (D7). The job fails with 125. CONTROL=1 answers with 504.
"""
# Expected to fail.
from rig import Cluster, verdict
from s3 import Proxy, S3Server
from store_rig import CONTROL, allowing

server = S3Server()
proxy = Proxy(server)
server.put("a.txt", b"ACGT\n")
faults = [b"HTTP/1.1 %d Connection timed out\r\nConnection: close\r\n\r\n" % (504 if CONTROL else 522)]
proxy.on_request = lambda head: faults.pop() if faults and head.startswith("GET") else None
with allowing(Cluster(), proxy.endpoint) as cluster:
    status, out, err = cluster.call("run", "--input=s3://bucket/a.txt", "cat", "--", "a.txt")
verdict((status, out) == (0, "ACGT\n"), f"the job gave {status}, {out!r} and {err!r}")
