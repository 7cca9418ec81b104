#!/usr/bin/env python3
"""A job with `--after` starts while its store is down, so its inputs cannot be listed yet. The administrator drains its node.

A thread that waits for an input can be moved (D8), and a drain returns once the node is empty (M3). This drain waits for as long
as the tenant's store is down, though two nodes are idle. So do `move` and `suspend`.
CONTROL=1 has the store answer the listing, and be down only for reads.
"""
# Expected to fail.
from rig import Cluster, cannot_tell, until, verdict
from s3 import Proxy, S3Server, error_reply
from store_rig import CONTROL, about, allowing

server = S3Server()
proxy = Proxy(server)
server.put("in/a.txt", b"ACGT\n")
proxy.on_request = lambda head: None if CONTROL and "list-type" in head else error_reply(503, "ServiceUnavailable")
with allowing(Cluster(), proxy.endpoint) as cluster:
    job = cluster.detach("--after", cluster.detach("true"), "--input=s3://bucket/in/", "cat", "--", "in/a.txt")
    if not until(lambda: "503" in (about(cluster, job).get("waiting") or ""), 30):
        cannot_tell("the job does not wait for its store")
    node = next((thread["node"] for thread in cluster.listing("threads", job) if thread["node"]), "node0")
    drained = cluster.call("drain", node, limit=60)[0]
    proxy.behave()
    ended = cluster.call("wait", job)[0], cluster.call("logs", job)[1]
verdict(drained == 0 and ended == (0, "ACGT\n"), f"within 60 s the drain gave {drained}; with the store back the job gave {ended}")
