#!/usr/bin/env python3
"""A store that throttles makes only the jobs wait that need it, and `run` fails after 4 s if it does so at submission (STORES.md).

One folder's second page is always answered with 503 `SlowDown`. A few jobs that read it are submitted, and given up. Then a job reads a
folder that is sound. It is not listed for a minute. CONTROL=1 throttles the first page instead.

Cause: `S3Object::page` in crates/objects/src/s3/mod.rs tried a later page for 60 s inside one call. That kept one of the node's two turns
for listings (crates/node/src/stores/turns.rs), which are shared by all of a tenant's buckets at that endpoint."""

from concurrent.futures import ThreadPoolExecutor

from rig import Cluster, missed, verdict
from s3 import Proxy, S3Server, error_reply
from store_cases import CONTROL, allowing

server = S3Server()
(server.bucket / "hot").mkdir()
for nth in range(1100):
    (server.bucket / f"hot/{nth}").write_text("x")
server.put("sound/a", b"data\n")
proxy, refused = Proxy(server), []


def throttle(head):
    if "prefix=hot" in head and (CONTROL or "continuation-token" in head):
        refused.append(head)
        return error_reply(503, "SlowDown")


proxy.on_request = throttle
cluster = Cluster(nodes=1)
cluster.commands["node0"].append("--single-machine")
with allowing(cluster, proxy.endpoint):

    def submit(_):
        return cluster.call("run", "-d", "--input=s3://bucket/hot/", "true", limit=15)

    firsts = list(ThreadPoolExecutor().map(submit, range(2)))
    refused or missed("no page was throttled")
    for job in cluster.listing("jobs"):
        cluster.call("cancel", job["id"])
    status, out, err = cluster.call(
        "run", "--input=s3://bucket/sound/", "cat", "--", "sound/a", limit=30
    )
verdict(
    (status, out) == (0, "data\n"),
    f"the sound folder's job gave {status} and {err!r}; the others' `run` gave {[it[0] for it in firsts]}",
)
