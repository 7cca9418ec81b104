#!/usr/bin/env python3
"""Tasks 2 and 3 are run as two arrays, and both write `result`. The store is slow over the calls that close task 2's upload, and
task 3 waits for the name. The controller is restarted.

A task never replaces what another index has published (STORES.md, Publishing). But claims on names are only in the leader's memory.
Task 3 finds the name free and publishes, and task 2's upload then completes over that. Both succeed. CONTROL=1 restarts nothing.
"""
from connector_rig import CONTROL, allowing, contents

# isort: split
import threading
import time

from rig import Cluster, cannot_tell, until, verdict
from s3 import Proxy, S3Server

server, slow_upload, has_recovered = S3Server(), [], threading.Event()
proxy = Proxy(server)


def on_request(head):
    method, target = head.split()[:2]
    if method == "POST" and "uploadId" in target and not slow_upload:
        slow_upload.append(target)
        has_recovered.wait()
    elif target in slow_upload:
        # Calls about one upload are answered in their order.
        has_recovered.wait()
        time.sleep(1)


def start(task):
    return cluster.detach(f"--array={task}", "--output=s3://bucket/out/", "bash", "--", "-c", "echo $TIDEWATER_INDEX > result")


proxy.on_request = on_request
with allowing(Cluster(), proxy.endpoint) as cluster:
    jobs = [start(2)]
    if not until(lambda: slow_upload, 15):
        cannot_tell("task 2 did not publish")
    jobs.append(start(3))
    time.sleep(1)
    if not CONTROL:
        cluster.kill("head0")
        cluster.start("head0")
    cluster.call("wait", jobs[1], limit=12)
    has_recovered.set()
    statuses = [cluster.call("wait", job, limit=15)[0] for job in jobs]
if statuses != [0, 0]:
    cannot_tell(f"the tasks gave {statuses}")
found = contents(server.bucket / "out")
verdict(sorted(found.values()) == ["2", "3"], f"both tasks succeeded, and the bucket has {found}")
