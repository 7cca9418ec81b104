#!/usr/bin/env python3
"""S3 is slow, so a job is admitted before its input folder is listed. Its user then removes an object from that.

The job must read both objects, or fail by name (STORES.md, Reading). It succeeds on one. With CONTROL=1 nothing is removed.
"""
# Expected to fail.
from connector_rig import CONTROL, allowing

# isort: split
import threading

from rig import Cluster, verdict
from s3 import Proxy, S3Server

server, answers = S3Server(), threading.Event()
for name in "ab":
    server.put(f"data/{name}", f"{name}\n".encode())
proxy = Proxy(server)
with allowing(Cluster(), proxy.endpoint) as cluster:
    proxy.on_request = lambda _: answers.wait() and None
    job = cluster.detach("--input=s3://bucket/data/", "--with=cat", "bash", "--", "-c", "cat data/*")
    if not CONTROL:
        (server.bucket / "data/b").unlink()
        server.refresh()
    answers.set()
    status, read = cluster.call("wait", job)[0], cluster.call("logs", job)[1]
verdict(status == 125 or read == "a\nb\n", f"the job gave {status} and read {read!r}")
