#!/usr/bin/env python3
# Expected to fail.
"""A job that a slow store has admitted "fails if an input turns out to be newer than its submission" (STORES.md).

S3 dates an object that was uploaded in parts by when that upload began. Here one begins before a job is submitted, and replaces the job's
input only after `run --detach` has returned. The job succeeds on the later object. No clock is wrong. CONTROL=1 begins the upload afterwards.

Cause: `list` in crates/controller/src/stores/listing.rs compares `versions::changed_at`, which for S3 is `Last-Modified`, with the time of
the submission."""
import os
import threading
import time

from rig import Cluster, verdict
from s3 import Proxy, S3Server
from store_cases import CONTROL, allowing

server, answers = S3Server(), threading.Event()
server.put("table", b"as submitted\n")
proxy = Proxy(server)
with allowing(Cluster(nodes=2), proxy.endpoint) as cluster:
    proxy.on_request = lambda _: answers.wait() and None
    began = time.time()
    job = cluster.detach("--input=s3://bucket/table", "cat", "--", "table")
    server.put("table", b"a later version\n")
    if not CONTROL:
        os.utime(server.bucket / "table", (began, began))
        server.refresh()
    answers.set()
    status, read = cluster.call("wait", job)[0], cluster.call("logs", job)[1]
verdict(status == 125 or read == "as submitted\n", f"the job gave {status} and read {read!r}")
