#!/usr/bin/env python3
"""A store that refuses fails the job with status 125 and the store's error code, and that holds for publishing too (STORES.md).

S3 may answer the request that completes an upload with status 200, and put the error in the body. Here that is `AccessDenied`. The job
never ends: the request is sent again for ever, and `jobs` shows no code. CONTROL=1 sends the same error with status 403.

Cause: `explain` in crates/objects/src/s3/mod.rs took any error that is no `Rejection` for `Unavailable`, and `exchange` in
crates/objects/src/http.rs made a `Rejection` only of a status other than 2xx."""
from listings import job_row
from rig import Cluster, missed, until, verdict
from s3 import Proxy, S3Server
from store_cases import CONTROL, about, allowing, reply

ENOUGH = 9
proxy, refusals = Proxy(S3Server()), []


def refuse_completion(head):
    if head.startswith("POST /bucket/out/result?uploadId="):
        refusals.append(head)
        return reply(403 if CONTROL else 200, '<?xml version="1.0" encoding="UTF-8"?>\n  <Error><Code>AccessDenied</Code></Error>')


proxy.on_request = refuse_completion
with allowing(Cluster(nodes=2), proxy.endpoint) as cluster:
    job = cluster.detach("--output=s3://bucket/out/", "bash", "--", "-c", "echo 42 > result")
    until(lambda: about(cluster, job).get("reason") or len(refusals) >= ENOUGH, 120) or missed(f"there were {len(refusals)} refusals")
    found = job_row(cluster, job)
verdict(found["exit_status"] == 125 and "AccessDenied" in (found["reason"] or ""),
        f"after {len(refusals)} refusals the job's status is {found['exit_status']}, and it says: {found['reason'] or found['waiting']}")
