#!/usr/bin/env python3
# Expected to fail.
"""In S3 each object is written once (STORES.md).

The credentials may only write. The reply to the request that completes an upload is lost. The object is then uploaded and completed a second
time, so it gets a second version, and replaces whatever was put there meanwhile. CONTROL=1 loses no reply.

Cause: once the repeat finds no such upload, the leader looks whether the file is there (crates/controller/src/stores/placing.rs), and takes a
refusal to look for a no."""
from rig import Cluster, missed, verdict
from s3 import Proxy, S3Server
from store_cases import CONTROL, allowing, reply

proxy, writes = Proxy(S3Server()), []


def lose_first_completion(head, piece):
    if head.startswith("POST /bucket/out/result?uploadId=") and piece.startswith(b"HTTP/1.1 200"):
        writes.append(head)
        return CONTROL or len(writes) > 1
    return True


proxy.on_request = lambda head: reply(403, "") if head.startswith("HEAD") else None
proxy.on_reply = lose_first_completion
with allowing(Cluster(nodes=2), proxy.endpoint) as cluster:
    status, _, err = cluster.call("run", "--output=s3://bucket/out/", "bash", "--", "-c", "echo 42 > result", limit=90)
status == 0 or missed(f"the job gave {status}: {err}")
uploads = {head.split()[1] for head in writes}
verdict(len(uploads) == 1, f"{len(uploads)} uploads of the object were completed")
