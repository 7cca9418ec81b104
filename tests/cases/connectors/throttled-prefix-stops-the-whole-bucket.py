#!/usr/bin/env python3
"""S3 throttles by prefix. It answers SlowDown to the parts of one job's twenty files. Another job of the tenant then publishes one line
under another prefix.

Only the first job should wait. But its parts keep all 16 turns of the bucket while they are tried again, so the second job
never ends, and `jobs` gives no cause. CONTROL=1 throttles nothing.
"""
from connector_rig import CONTROL, about, allowing

# isort: split
import time

from rig import Cluster, cannot_tell, until, verdict
from s3 import Proxy, S3Server, error_reply

proxy = Proxy(S3Server())
if not CONTROL:
    proxy.on_request = lambda head: error_reply(503, "SlowDown") if head.startswith("PUT /bucket/busy/") else None
with allowing(Cluster(), proxy.endpoint) as cluster:
    cluster.detach("--output=s3://bucket/busy/", "bash", "--", "-c", "for i in {1..20}; do echo $i > $i.txt; done")
    if not until(lambda: sum(head.startswith("PUT") for head in proxy.requests) >= 16, 15):
        cannot_tell("the first job did not publish")
    time.sleep(1)
    job = cluster.detach("--output=s3://bucket/quiet/", "bash", "--", "-c", "echo 1 > result")
    status = cluster.call("wait", job, limit=20)[0]
    why = [it for it in about(cluster, job).values() if "publish" in str(it)]
verdict(status == 0, f"the second job gave {status}, where None is a hang: {why}")
