#!/usr/bin/env python3
"""A job's publishing is slow, so its user stops that with `cancel --force`, and runs a corrected job with the same `--output`.

The cancelled job has ended, and should write nothing more (D5, D6, C8). But when its slow part gets through, it completes its
upload, and replaces the file of the later job, which had succeeded. No process fails or pauses.
CONTROL=1 lets the slow part through before the later job starts.
"""
# Expected to fail.
import threading
import time

from rig import Cluster, cannot_tell, verdict
from s3 import Proxy, S3Server
from store_rig import CONTROL, about, allowing

server = S3Server()
proxy = Proxy(server)
is_sending, may_go_on = threading.Event(), threading.Event()


def delay_first_part(head):
    if head.startswith("PUT") and not is_sending.is_set():
        is_sending.set()
        may_go_on.wait()


def job(text):
    return "--output=s3://bucket/out", "bash", "--", "-c", f"echo {text} > result.txt"


with allowing(Cluster(), proxy.endpoint) as cluster:
    proxy.on_request = delay_first_part
    first = cluster.detach(*job("old"))
    if not is_sending.wait(60):
        cannot_tell("the first job did not publish")
    # A cancel may rightly wait until the upload is closed.
    cluster.call("cancel", "--force", first, limit=20)
    if CONTROL or about(cluster, first)["state"] != "cancelled":
        may_go_on.set()
        cluster.call("wait", first)
        time.sleep(3)
    status, _, err = cluster.call("run", *job("new"))
    if status != 0 or (server.bucket / "out/result.txt").read_text() != "new\n":
        cannot_tell(f"the later job gave {status} and {err!r}")
    may_go_on.set()
    time.sleep(8)
    text = (server.bucket / "out/result.txt").read_text()
verdict(text == "new\n", f"the later job published 'new' and succeeded, and the store now has {text!r}")
