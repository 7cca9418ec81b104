#!/usr/bin/env python3
"""S3 is silent for 12 s, so a job is admitted before its input folder is listed. Once `run` has returned, its user removes an object from that.

The job must read both objects, or fail by name (STORES.md, Reading). With CONTROL=1 nothing is removed.
"""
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
    threading.Timer(12, answers.set).start()
    job = cluster.detach("--input=s3://bucket/data/", "--with=cat", "bash", "--", "-c", "cat data/*")
    if not CONTROL:
        (server.bucket / "data/b").unlink()
        server.refresh()
    if not answers.is_set():
        verdict(False, "`run` returned before the folder was listed")
    status, read = cluster.call("wait", job)[0], cluster.call("logs", job)[1]
verdict(status == 125 or read == "a\nb\n", f"the job gave {status} and read {read!r}")
