#!/usr/bin/env python3
"""A server without conditional writes is sent none, so publishing there ends, as it did under 0.3.0 (STORES.md).

Trigger: it answers a conditional completion with `NotImplemented` in the body of a 200. CONTROL=1 sends that body with status 501.
Cause: `Rejection::inside_a_success` in crates/objects/src/http.rs took that code for a 500, so `displace` never dropped the condition.
"""

from rig import Cluster, verdict
from s3 import Proxy, S3Server
from store_cases import CONTROL, allowing, reply

refusals = []


def answer(head):
    if head.startswith("POST") and "if-none-match" in head.lower():
        refusals.append(head)
        return reply(
            501 if CONTROL else 200, "<Error><Code>NotImplemented</Code></Error>"
        )


proxy = Proxy(S3Server())
proxy.on_request = answer
with allowing(Cluster(nodes=2), proxy.endpoint) as cluster:
    status, _, _ = cluster.call(
        "run",
        "--output=s3://bucket/out/",
        "bash",
        "--",
        "-c",
        "echo 42 > result",
        limit=120,
    )
verdict(status == 0 and len(refusals) == 1, f"the job gave {status}, after {len(refusals)} refusals")
