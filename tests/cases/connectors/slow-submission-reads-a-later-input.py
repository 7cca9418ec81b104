#!/usr/bin/env python3
"""A store is slow for eleven seconds. `run --detach` returns with no warning, and its user then rewrites the input for the next job.

An input's version is recorded at submission, and a change fails the job by name (STORES.md, Reading). But this job was admitted
with nothing recorded, and succeeds on the next job's input. CONTROL=1 has the store answer at once, and the job then fails by name.
"""
from connector_rig import CONTROL, allowing

# isort: split
import time

from rig import Cluster, cannot_tell, verdict
from s3 import Proxy, S3Server

server = S3Server()
server.put("settings", b"first\n")
proxy = Proxy(server)
with allowing(Cluster(), proxy.endpoint) as cluster:
    slow_until = time.time() + (0 if CONTROL else 11)
    proxy.on_request = lambda _: time.sleep(max(0, slow_until - time.time()))
    status, job, warning = cluster.call("run", "--detach", "--input=s3://bucket/settings", "--with=cat", "--with=sleep", "bash", "--", "-c", "sleep 2; cat settings")
    if status != 0:
        cannot_tell(f"the job was not accepted: {warning}")
    server.put("settings", b"the next job's\n")
    status, read = cluster.call("wait", job.strip())[0], cluster.call("logs", job.strip())[1]
verdict(status == 125 or read == "first\n" or warning, f"`run` warned of {warning!r}, and the job gave {status} and read {read!r}")
