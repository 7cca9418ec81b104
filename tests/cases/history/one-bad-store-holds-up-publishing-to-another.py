#!/usr/bin/env python3
"""One job publishes twenty small files in S3, which goes down once their uploads have begun. That job must wait (D7).
Another job of the tenant then publishes one line in a shared folder, which is sound, and should end at once (D5).
Instead it waits for as long as S3 is down, and `jobs` does not say that S3 or the other job is why (C9)."""
# Expected to fail.
import os

from rig import SCRATCH, Cluster, cannot_tell, until, verdict
from s3 import Proxy, S3Server, error_reply

proxy, shared = Proxy(S3Server()), SCRATCH / "shared"
shared.mkdir()
with Cluster(nodes=2, cpus=1) as cluster:
    cluster.call("tenant", "set", "default", "--stores", f"{proxy.endpoint},file://{shared}")
    if not os.environ.get("CONTROL"):
        proxy.on_request = lambda head: error_reply(503, "SlowDown") if "partNumber" in head else None
    first = cluster.detach("--output", "s3://bucket/first/", "bash", "--", "-c", "for i in {1..20}; do echo $i > file-$i; done")
    if not until(lambda: sum("partNumber" in head for head in proxy.requests) >= 20, 40):
        cannot_tell("the first job did not begin to publish")
    second = cluster.detach("--output", f"file://{shared}/second/", "bash", "--", "-c", "echo done > result")
    status = cluster.call("wait", second, limit=30)[0]
    why = cluster.listing("jobs", second)[0]["waiting"]
    proxy.behave()
    later = [cluster.call("wait", job, limit=40)[0] for job in (first, second)]
if status is None:
    verdict(False, f"the job for the sound folder had not ended after 30 s: {why}. Once S3 was back the two ended with {later}")
verdict(status == 0 and later == [0, 0] and (shared / "second/result").read_text() == "done\n", f"the jobs ended with {later}")
