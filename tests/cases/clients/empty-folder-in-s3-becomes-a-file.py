#!/usr/bin/env python3
"""A folder in S3 has two objects, and an empty subfolder that was made in a console, which is the empty key `reads/old/`.

The job should find two files there (D2). It finds a third, empty one called `old`, and succeeds with that count. The test's own
server cannot hold such a key, so the proxy gives the listing. CONTROL=1 leaves that key out.
"""
# Expected to fail.
import shutil

from rig import Cluster, skip, verdict
from s3 import Proxy, S3Server
from store_rig import CONTROL, allowing, ok_reply

if not shutil.which("find"):
    skip("there is no find")
server = S3Server()
proxy = Proxy(server)
keys = {"reads/": (0, "d41d8cd98f00b204e9800998ecf8427e")} | {key: (2, server.put(key, b"1\n")) for key in ("reads/a.fq", "reads/b.fq")}
if not CONTROL:
    keys["reads/old/"] = keys["reads/"]
rows = "".join(f'<Contents><Key>{key}</Key><LastModified>2026-01-01T00:00:00.000Z</LastModified><ETag>"{tag}"</ETag><Size>{size}</Size></Contents>'
               for key, (size, tag) in keys.items())
proxy.on_request = lambda head: ok_reply(f"<ListBucketResult><IsTruncated>false</IsTruncated>{rows}</ListBucketResult>") if "list-type" in head else None
with allowing(Cluster(), proxy.endpoint) as cluster:
    status, out, err = cluster.call("run", "--input=s3://bucket/reads/", "find", "--", "reads", "-type", "f")
verdict((status, sorted(out.split())) == (0, ["reads/a.fq", "reads/b.fq"]), f"the job gave {status} and {err!r}, and found the files {out.split()}")
