#!/usr/bin/env python3
# Expected to fail.
"""With `--after`, a job reads the inputs that were there when its last dependency ended, or fails (STORES.md).

S3 dates an object that was uploaded in parts by when that upload began. Here one begins before the dependency ends, and replaces the job's
input 10 s after that, while the store is down. The job succeeds on the later object. CONTROL=1 begins the upload afterwards.

Cause: `list` in crates/controller/src/stores/listing.rs judges a late listing by `Last-Modified`."""

import os
import time

from rig import Cluster, missed, verdict
from s3 import Proxy, S3Server, error_reply
from store_cases import CONTROL, allowing

server = S3Server()
server.put("table", b"as it was\n")
proxy = Proxy(server)
proxy.on_request = lambda _: error_reply(503, "ServiceUnavailable")
with allowing(Cluster(nodes=2), proxy.endpoint) as cluster:
    began = time.time()
    first = cluster.detach("true")
    job = cluster.detach(
        "--after", first, "--input=s3://bucket/table", "cat", "--", "table"
    )
    cluster.call("wait", first)[0] == 0 or missed("the dependency did not succeed")
    time.sleep(10)
    server.put("table", b"a later version\n")
    if not CONTROL:
        os.utime(server.bucket / "table", (began, began))
        server.refresh()
    proxy.behave()
    status, read = cluster.call("wait", job)[0], cluster.call("logs", job)[1]
status is not None or missed("the job did not end")
verdict(
    status == 125 or read == "as it was\n", f"the job gave {status} and read {read!r}"
)
