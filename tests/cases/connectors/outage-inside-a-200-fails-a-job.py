#!/usr/bin/env python3
"""A store that is down makes a job wait, and that holds for publishing too (STORES.md).

A few requests to complete an upload get status 200, and in the body the code of a server's own failure, `UnknownError`. The finished job
fails with 125, and is told to check its credentials. CONTROL=1 sends the same body with status 500.

Cause: `Rejection::inside_a_success` in crates/objects/src/http.rs took every code that it did not know for a 400."""

from rig import Cluster, missed, verdict
from s3 import Proxy, S3Server
from store_cases import CONTROL, allowing, reply

CODE, FAULTS = "UnknownError", 4
server = S3Server()
proxy = Proxy(server)
faults = [
    reply(500 if CONTROL else 200, f"<Error><Code>{CODE}</Code></Error>")
] * FAULTS
COMPLETE = "POST /bucket/out/result?uploadId="
proxy.on_request = lambda head: (
    faults.pop() if faults and head.startswith(COMPLETE) else None
)
with allowing(Cluster(nodes=2), proxy.endpoint) as cluster:
    status, _, err = cluster.call(
        "run", "--output=s3://bucket/out/", "bash", "--", "-c", "echo 42 > result"
    )
if len(faults) == FAULTS or status is None:
    missed(f"the job gave {status}: {err}")
verdict(status == 0, f"the job gave {status}: {err.strip()[-300:]}")
