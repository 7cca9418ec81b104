#!/usr/bin/env python3
"""A job reads a folder of 1,500 objects. The store answers the request for the second page, once, with status 200 and an error's body.

The job should see all 1,500 files, or not run (D2, D7). It takes that reply for an empty last page, and succeeds on 1,000 files.
CONTROL=1 leaves the store alone.
"""
# Expected to fail.
from rig import Cluster, cannot_tell, verdict
from s3 import Proxy, S3Server
from store_rig import CONTROL, allowing, ok_reply

FILES = 1500
server = S3Server()
proxy = Proxy(server)
(server.bucket / "samples").mkdir()
for nth in range(FILES):
    (server.bucket / f"samples/{nth:04}").write_text("1\n")
server.refresh()
faults = [] if CONTROL else [ok_reply("<Error><Code>InternalError</Code><Message>Please try again.</Message></Error>")]
proxy.on_request = lambda head: faults.pop() if faults and "continuation-token" in head else None
with allowing(Cluster(), proxy.endpoint) as cluster:
    status, out, err = cluster.call("run", "--input=s3://bucket/samples/", "bash", "--", "-c", "set -- samples/*; echo $#")
if faults:
    cannot_tell("no second page was asked for")
verdict((status, out) == (0, f"{FILES}\n"), f"the job gave {status} and {err!r}, and saw {out.strip()} of {FILES} files")
