#!/usr/bin/env python3
"""An object in an input folder has a `Content-Disposition` with an accented letter, which stores send back as it was given.

The job should read it, or at least fail (D1, D7). It tries again for ever, though the store is up and every reply is whole.
CONTROL=1 spells the header without the accent.
"""
# Expected to fail.
from rig import Cluster, verdict
from s3 import Proxy, S3Server
from store_rig import CONTROL, about, allowing

server = S3Server()
proxy = Proxy(server)
tag = server.put("tables/a.csv", b"1,2\n")
reply = (f'HTTP/1.1 206 Partial Content\r\nConnection: close\r\nContent-Length: 4\r\nContent-Range: bytes 0-3/4\r\nETag: "{tag}"\r\n'
         f'Last-Modified: Thu, 01 Jan 2026 00:00:00 GMT\r\nContent-Disposition: attachment; filename="{"donnees" if CONTROL else "données"}.csv"\r\n\r\n1,2\n')
proxy.on_request = lambda head: reply.encode() if head.startswith("GET /bucket/tables/a.csv") else None
with allowing(Cluster(), proxy.endpoint) as cluster:
    job = cluster.detach("--input=s3://bucket/tables/", "cat", "--", "tables/a.csv")
    status, why, out = cluster.call("wait", job, limit=40)[0], about(cluster, job).get("waiting"), cluster.call("logs", job)[1]
reads = sum(head.startswith("GET /bucket/tables/") for head in proxy.requests)
verdict((status, out) == (0, "1,2\n"), f"after {reads} whole replies the job gave {status} and {out!r}, saying {why!r}")
