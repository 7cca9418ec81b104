#!/usr/bin/env python3
"""A store stalls under a call whose path lies in a mapping of an input.

A thread that waits for an input can be moved. This one holds up its worker, which is killed after 30 s.
"""
# Expected to fail.
from connector_rig import allowing

# isort: split
from pathlib import Path

from rig import Cluster, build, cannot_tell, until, verdict
from s3 import Proxy, S3Server, error_reply

LAST_RANGE = f"bytes={8 << 20}-"
program, server = build(Path(__file__).with_name("path-in-a-mapping.c")), S3Server()
server.put("data", bytes(8 << 20) + b"data\0")
proxy = Proxy(server)
with allowing(Cluster(nodes=2), proxy.endpoint) as cluster:
    proxy.on_request = lambda head: error_reply(503, "SlowDown") if LAST_RANGE in head else None
    job = cluster.detach("--input=s3://bucket/data", program)
    if not until(lambda: any(LAST_RANGE in head for head in proxy.requests), 60):
        cannot_tell("the job did not ask for the path")
    is_moved = all(cluster.call("move", job, "--to", node, limit=20)[0] == 0 for node in cluster.nodes)
    proxy.behave()
    status = cluster.call("wait", job)[0]
verdict(is_moved and status == 0, f"the job {'was' if is_moved else 'was not'} moved while it waited, and gave {status}")
