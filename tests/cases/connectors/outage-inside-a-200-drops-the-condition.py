#!/usr/bin/env python3
"""Objects are replaced with `If-Match` or `If-None-Match`, so a change that another writer makes at that moment is kept (STORES.md).

The store honours conditions. It answers one request to complete an upload with status 200, and `UnknownError` in the body. Another writer
stores an object of that name just before the repeat arrives. The job succeeds, and that object is gone. CONTROL=1 sends status 500.

Cause: `Rejection::inside_a_success` in crates/objects/src/http.rs took a code that it did not know for a 400. After any refusal,
`displace` in crates/objects/src/s3/mod.rs concludes that the server has no conditional writes, and repeats the request without one."""

from rig import Cluster, missed, verdict
from s3 import Proxy, S3Server, error_reply
from store_cases import CONTROL, allowing, reply

server, completions = S3Server(), []
proxy = Proxy(server)


def answer(head):
    if not head.startswith("POST /bucket/out/result?uploadId="):
        return None
    completions.append("if-none-match" in head.lower())
    if len(completions) == 1:
        return reply(
            500 if CONTROL else 200, "<Error><Code>UnknownError</Code></Error>"
        )
    if len(completions) == 2:
        server.put("out/result", b"another's\n")
    if completions[-1] and (server.bucket / "out/result").exists():
        return error_reply(412, "PreconditionFailed")


proxy.on_request = answer
with allowing(Cluster(nodes=2), proxy.endpoint) as cluster:
    status, _, err = cluster.call(
        "run", "--output=s3://bucket/out/", "bash", "--", "-c", "echo 42 > result"
    )
if len(completions) < 2 or status is None:
    missed(f"the job gave {status}: {err}")
kept = sorted(it.read_text() for it in (server.bucket / "out").iterdir())
verdict(
    "another's\n" in kept,
    f"the job gave {status}, the store has {kept}, and whether each completion had its condition: {completions}",
)
