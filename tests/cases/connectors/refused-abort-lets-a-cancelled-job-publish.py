#!/usr/bin/env python3
"""The credentials may get, list and put, but lack s3:AbortMultipartUpload. The request that completes a job's upload is delayed, so its
user stops it with `cancel --force`, and runs a corrected job.

A later job waits until a cancelled one's uploads are closed (STORES.md, Publishing). But a refused abort counts as done. The
later job succeeds, and the old request then replaces its file. CONTROL=1 allows aborts.
"""
from connector_rig import CONTROL, allowing

# isort: split
import threading
import time

from rig import Cluster, cannot_tell, verdict
from s3 import Proxy, S3Server, error_reply

server, is_completing, may_complete = S3Server(), threading.Event(), threading.Event()
proxy = Proxy(server)


def on_request(head):
    if head.startswith("POST") and "uploadId" in head and not is_completing.is_set():
        is_completing.set()
        may_complete.wait()
    return error_reply(403, "AccessDenied") if head.startswith("DELETE") and not CONTROL else None


def start(text):
    return cluster.detach("--output=s3://bucket/out", "bash", "--", "-c", f"echo {text} > result")


proxy.on_request = on_request
with allowing(Cluster(), proxy.endpoint) as cluster:
    first = start("old")
    if not is_completing.wait(15):
        cannot_tell("the first job did not publish")
    cluster.call("cancel", "--force", first)
    later = start("new")
    cluster.call("wait", later, limit=10)
    may_complete.set()
    status = cluster.call("wait", later, limit=15)[0]
    time.sleep(2)
text = (server.bucket / "out/result").read_text()
verdict(status != 0 or text == "new\n", f"the later job gave {status}, and the store has {text!r}")
