#!/usr/bin/env python3
"""A change that another writer makes at that moment is kept, if the server honours conditions (STORES.md).

Trigger: the store honours conditions. It answers one completion with `InvalidRequest` inside a 200, and another writer stores an object of
that name just before the repeat arrives. That object must be kept. With CONTROL=1 the code is `InternalError`.
Cause: `displace` in crates/objects/src/s3/mod.rs takes one refusal to mean that the server has no conditional writes, and that code counted as one."""


from rig import Cluster, cannot_tell, verdict
from s3 import Proxy, S3Server, error_reply
from store_cases import CONTROL, allowing, reply

server, completions = S3Server(), []
proxy = Proxy(server)


def answer(head):
    if not head.startswith("POST /bucket/out/result?uploadId="):
        return None
    completions.append("if-none-match" in head.lower())
    if len(completions) == 1:
        code = "InternalError" if CONTROL else "InvalidRequest"
        return reply(200, f"<Error><Code>{code}</Code></Error>")
    if len(completions) == 2:
        server.put("out/result", b"another's\n")
    if completions[-1] and (server.bucket / "out/result").exists():
        return error_reply(412, "PreconditionFailed")


proxy.on_request = answer
with allowing(Cluster(nodes=2), proxy.endpoint) as cluster:
    status, _, err = cluster.call("run", "--output=s3://bucket/out/", "bash", "--", "-c", "echo 42 > result", limit=120)
if len(completions) < 2 or status is None:
    cannot_tell(f"the job gave {status}: {err}")
kept = sorted(it.read_text() for it in (server.bucket / "out").iterdir())
verdict("another's\n" in kept, f"the job gave {status}, the store has {kept}, and the conditions were {completions}")
