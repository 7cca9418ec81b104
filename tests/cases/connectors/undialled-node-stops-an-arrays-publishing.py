#!/usr/bin/env python3
"""Publishing that fails on one node is tried on others, and jobs finish beside a node that none can dial (STORES.md; OPERATIONS.md).

The credentials may read and write objects but not list them, so S3 answers 403 about a key that does not exist. One node of four has an
address at which nothing listens. An array's task finishes, and never publishes, though the three sound nodes agree. CONTROL=1 gives
that node its right address.

Cause: `ask_in_turn` in crates/controller/src/stores/client.rs accepted neither `Hidden` nor a refusal while any node that it asked was
silent, even one that was known to be out of reach."""
from listings import job_row
from rig import Cluster, missed, until, verdict
from s3 import Proxy, S3Server
from store_cases import CONTROL, about, allowing, reply

ENOUGH = 27
server = S3Server()
proxy, cluster = Proxy(server), Cluster(nodes=4)
proxy.on_request = lambda head: reply(403, "") if head.startswith("HEAD") and not (server.bucket / "out/result").exists() else None
if not CONTROL:
    cluster.commands["node3"] += ["--advertise", f"127.0.0.1:{cluster.port + 99}"]
with allowing(cluster, proxy.endpoint):
    if not CONTROL:
        until(lambda: "node3 cannot be reached" in cluster.log("head0"), 60) or missed("the address was not noticed")
    job = cluster.detach("--array=0", "--output=s3://bucket/out/", "bash", "--", "-c", "echo 42 > result")
    looks = lambda: sum(head.startswith("HEAD") for head in proxy.requests)
    until(lambda: about(cluster, job).get("ended_at") or looks() > ENOUGH, 120) or missed(f"after {looks()} looks: {about(cluster, job)}")
    found = job_row(cluster, job)
verdict(found["exit_status"] == 0 and (server.bucket / "out/result").read_text() == "42\n",
        f"after {looks()} looks at its name the array's status is {found['exit_status']}, and it says: {found['reason'] or found['waiting']}")
