#!/usr/bin/env python3
"""A reply to `HEAD` has no code, so its status alone must not decide that an object is absent or refused (STORES.md).

A gateway answers every `HEAD` with its own 404, or a throttling store with 400. A job must still find its input, and keep the result that
it replaces. An input that is really absent must still be refused."""

from rig import Cluster, verdict
from s3 import Proxy, S3Server
from store_cases import allowing, reply

server = S3Server()
server.put("in", b"data\n")
proxy = Proxy(server)
with allowing(Cluster(nodes=2), proxy.endpoint) as cluster:
    for code in 404, 400:
        server.put(f"{code}/result", b"earlier\n")
        proxy.on_request = lambda head, code=code: (
            reply(code, "") if head.startswith("HEAD") else None
        )
        status, _, err = cluster.call(
            "run",
            "--input=s3://bucket/in",
            f"--output=s3://bucket/{code}/",
            "cp",
            "--",
            "in",
            "result",
            limit=120,
        )
        found = sorted(it.read_text() for it in (server.bucket / str(code)).iterdir())
        if (status, found) != (0, ["data\n", "earlier\n"]):
            verdict(False, f"with {code} the job gave {status} and left {found}: {err}")
    proxy.on_request = lambda head: reply(404, "") if head.startswith("HEAD") else None
    status, _, err = cluster.call(
        "run", "--input=s3://bucket/absent", "true", limit=120
    )
verdict(
    status == 125 and "does not exist" in err,
    f"a job with an absent input gave {status}: {err}",
)
