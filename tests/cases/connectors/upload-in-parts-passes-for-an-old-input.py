#!/usr/bin/env python3
"""Once `run --detach` has returned, a job reads the inputs that were there, or fails (STORES.md).

S3 dates an object that was uploaded in parts by when that upload began. Here one begins before a job is submitted, and replaces the job's
input only after `run --detach` has returned. The store is silent until the job has been admitted. CONTROL=1 begins the upload afterwards.

`run` returned with the object unlisted, and the late listing went by `Last-Modified`, so the job succeeded on the later object."""

import os
import subprocess
import threading
import time

from rig import BIN, SCRATCH, Cluster, cannot_tell, verdict
from s3 import Proxy, S3Server
from store_cases import CONTROL, allowing

server, answers, is_replaced = S3Server(), threading.Event(), threading.Event()
server.put("table", b"as submitted\n")
proxy = Proxy(server)
with allowing(Cluster(nodes=2), proxy.endpoint) as cluster:
    proxy.on_request = lambda head: (
        (answers if head.startswith("HEAD") else is_replaced).wait() and None
    )
    began = time.time()
    run = subprocess.Popen(
        [BIN, "run", "--detach", "--input=s3://bucket/table", "cat", "--", "table"],
        env=os.environ | {"TIDEWATER_CONFIG": str(cluster.config)},
        cwd=SCRATCH,
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
    )
    # This reads until `run` says that it waits, or exits.
    if any("waiting until the inputs" in line for line in run.stderr):
        answers.set()
    out, err = run.communicate(timeout=120)
    job = out.strip() or cannot_tell(f"the job was not accepted: {err}")
    server.put("table", b"a later version\n")
    if not CONTROL:
        os.utime(server.bucket / "table", (began, began))
        server.refresh()
    answers.set()
    is_replaced.set()
    status, read = cluster.call("wait", job)[0], cluster.call("logs", job)[1]
verdict(
    status == 125 or read == "as submitted\n",
    f"the job gave {status} and read {read!r}",
)
