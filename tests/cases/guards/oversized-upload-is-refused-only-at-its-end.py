#!/usr/bin/env python3
# Expected to fail.
"""An upload past the tenant's limit on storage gets 409, and oversized input gets a quick refusal.

A tenant with 16 MiB of storage begins to upload a file of 500 GiB. The controller knows from the declared length that it will refuse that, and
should say so at once. Instead it first reads and discards all that is sent, so the user waits for hours. This case gives up after 256 MiB.

Cause: `upload` (controller/src/api/blobs.rs) calls `receive(body, io::sink())` before it returns the refusal, and the client's `HEAD` has no size.
CONTROL=1 declares 32 MiB, which is also past the limit, and sends all of it."""
import select
from contextlib import suppress

from guards_rig import CONTROL, Api, tenant
from rig import Cluster, missed, verdict

DECLARED_MIB, MOST_MIB = 32 if CONTROL else 500 << 10, 256
with Cluster(nodes=1) as cluster:
    api = Api(cluster, tenant(cluster, "small", "--max-storage", "16MiB"), limit=10)
    upload, sent_mib, status = api.connection, 0, None
    try:
        upload.request("PUT", "/v1/blobs/" + "0" * 64, headers=api.headers | {"Content-Length": str(DECLARED_MIB << 20), "Expect": "100-continue"})
    except OSError as error:
        missed(f"the upload did not begin: {error!r}")
    select.select([upload.sock], [], [], 5)
    with suppress(OSError):
        while sent_mib < min(DECLARED_MIB, MOST_MIB):
            upload.send(bytes(1 << 20))
            sent_mib += 1
    with suppress(OSError):
        status = upload.getresponse().status
verdict(status == 409 or sent_mib < MOST_MIB, f"after {sent_mib} of {DECLARED_MIB} MiB, under a limit of 16 MiB, the answer is {status}")
