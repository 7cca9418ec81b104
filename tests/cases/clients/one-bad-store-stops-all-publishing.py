#!/usr/bin/env python3
"""S3 goes down while a job publishes a file of 200 MiB. Another job of the tenant then publishes one line in a healthy shared folder.

Only the first job should wait (D5, D7). But its parts keep all the tenant's 16 turns while they are tried again, so the second job
never ends, and `jobs` gives no cause (C9). It ends as soon as S3, which it does not use, is back.
CONTROL=1 leaves S3 up.
"""
# Expected to fail.
from rig import Cluster, cannot_tell, until, verdict
from s3 import Proxy, S3Server, error_reply
from store_rig import CONTROL, SHARED, about, allowing

proxy = Proxy(S3Server())


def parts_tried():
    return sum(head.startswith("PUT") for head in proxy.requests)


with allowing(Cluster(), proxy.endpoint) as cluster:
    proxy.on_request = lambda _: error_reply(503, "ServiceUnavailable") if parts_tried() and not CONTROL else None
    cluster.detach("--output=s3://bucket/out", "truncate", "--", "-s", "200M", "large.bin")
    if not until(lambda: parts_tried() >= 20, 60):
        cannot_tell("the first job did not publish")
    job = cluster.detach(f"--output={SHARED.as_uri()}/out", "bash", "--", "-c", "echo 42 > answer.txt")
    status = cluster.call("wait", job, limit=45)[0]
    why = about(cluster, job).get("waiting")
    proxy.behave()
    later = cluster.call("wait", job, limit=60)[0]
verdict(status == 0, f"within 45 s the second job gave {status}, saying {why!r}; with S3 up it gave {later}")
