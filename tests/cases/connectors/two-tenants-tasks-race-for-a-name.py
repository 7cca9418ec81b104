#!/usr/bin/env python3
"""Two tenants split a sweep, and publish in one folder. Their tasks 0 and 1 both write `result`, and each upload takes two seconds.

A task never replaces what another index has published (STORES.md, Publishing). But each tenant has its own claims on names, so
both take the plain one. Both succeed, and one result is gone. No process fails. With CONTROL=1 one tenant runs both.
"""
from connector_rig import CONTROL, allowing, contents

# isort: split
import time

from rig import Cluster, cannot_tell, verdict
from s3 import Proxy, S3Server

server = S3Server()
proxy = Proxy(server)
proxy.on_request = lambda head: time.sleep(2 if head.startswith("PUT") else 0)
with allowing(Cluster(), proxy.endpoint) as cluster:
    cluster.call("tenant", "add", "other", "--stores", proxy.endpoint)
    jobs = [
        cluster.detach(f"--tenant={tenant}", f"--array={task}", "--output=s3://bucket/out/", "bash", "--", "-c", "echo $TIDEWATER_INDEX > result")
        for task, tenant in enumerate(["default", "default" if CONTROL else "other"])
    ]
    statuses = [cluster.call("wait", job, limit=20)[0] for job in jobs]
if statuses != [0, 0]:
    cannot_tell(f"the tasks gave {statuses}")
found = contents(server.bucket / "out")
verdict(sorted(found.values()) == ["0", "1"], f"both tasks succeeded, and the bucket has {found}")
