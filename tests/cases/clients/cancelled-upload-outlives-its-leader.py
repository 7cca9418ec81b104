#!/usr/bin/env python3
"""The request that completes a job's upload is delayed. The job is cancelled, the store takes no aborts, and the controller restarts.

A later job publishes under that name. The old request then arrives, and must not replace its file.
"""
import threading

from rig import Cluster, cannot_tell, verdict
from s3 import Proxy, S3Server, error_reply
from store_rig import allowing

server = S3Server()
proxy, delayed = Proxy(server), []
is_completing, takes_aborts, may_complete, is_answered = (threading.Event() for _ in range(4))


def on_request(head):
    if head.startswith("POST") and "uploadId" in head and not delayed:
        delayed.append(head)
        is_completing.set()
        may_complete.wait()
    return error_reply(503, "SlowDown") if delayed and head.startswith("DELETE /bucket/out/result") and not takes_aborts.is_set() else None


def on_reply(head, _):
    if head in delayed:
        is_answered.set()
    return True


def start(text):
    return cluster.detach("--output=s3://bucket/out", "bash", "--", "-c", f"echo {text} > result")


with allowing(Cluster(), proxy.endpoint) as cluster:
    proxy.on_request, proxy.on_reply = on_request, on_reply
    first = start("old")
    if not is_completing.wait(60):
        cannot_tell("the first job did not publish")
    cancelled = cluster.call("cancel", "--force", first)[0]
    cluster.kill("head0")
    cluster.start("head0")
    later = start("new")
    cluster.call("wait", later, limit=10)
    takes_aborts.set()
    status = cluster.call("wait", later, limit=120)[0]
    may_complete.set()
    if not is_answered.wait(30):
        cannot_tell("the old request was never answered")
text = (server.bucket / "out/result").read_text()
verdict((cancelled, status, text) == (0, 0, "new\n"), f"the cancel gave {cancelled}, the later job {status}, and the store has {text!r}")
