#!/usr/bin/env python3
"""A user presses Ctrl-C while `run --detach` waits for a slow store to list its inputs.

Ctrl-C cancels a `run` (C4), so no job should be left running. The interrupt is acknowledged and then forgotten: the job runs, and
`run` exits with 0, so a script goes on to its next job. CONTROL=1 leaves out `--detach`.
"""
# Expected to fail.
import os
import signal
import subprocess
import time

from rig import BIN, SCRATCH, Cluster, until, verdict
from s3 import Proxy, S3Server
from store_rig import CONTROL, allowing

server = S3Server()
proxy = Proxy(server)
server.put("in/a.txt", b"1\n")
proxy.on_request = lambda _: time.sleep(3)
with allowing(Cluster(), proxy.endpoint) as cluster:
    run = subprocess.Popen([BIN, "run", *([] if CONTROL else ["--detach"]), "--input=s3://bucket/in/", "sleep", "--", "600"], cwd=SCRATCH,
                           env=os.environ | {"TIDEWATER_CONFIG": str(cluster.config)}, stdin=subprocess.DEVNULL)
    until(lambda: proxy.requests, 30)
    run.send_signal(signal.SIGINT)
    status = run.wait(60)
    time.sleep(5)
    states = [job["state"] for job in cluster.listing("jobs")]
verdict(status != 0 and states in ([], ["cancelled"]), f"run gave {status}, and the jobs are {states}")
