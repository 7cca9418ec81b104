#!/usr/bin/env python3
# Needs root.
"""Publishing that fails on one node is tried on others (STORES.md).

One node of three is cut off from the other two, though it reaches the controller and the store. `health` names it, and it has neither the
job's thread nor a copy of its result. The job finishes, and its large result is never published: the upload is aborted and begun again
for as long as the cut lasts. CONTROL=1 makes no cut.

Cause: a node that cannot get a part's chunks answers `NoChunk` (`carry_out` in crates/node/src/stores/calls.rs), which `ask_in_turn` in
crates/controller/src/stores/client.rs took for a success. So no other node was asked and this one was not suspected, and the whole file
was given up. Each part draws its node anew, so a file of many parts always met that node."""
import sys

sys.path.append("tests/cases/control")
from cut_links import cut, mark_members

# isort: split
from listings import job_row
from own_limits import keep_in_memory
from rig import Cluster, missed, until, verdict
from s3 import Proxy, S3Server
from store_cases import CONTROL, MIB, about, allowing

SIZE, ENOUGH = 192 * MIB, 2
keep_in_memory(3)
server = S3Server()
proxy, cluster = Proxy(server), Cluster(nodes=3, cpus=1)
mark_members(cluster)
with allowing(cluster, proxy.endpoint):
    if not CONTROL:
        cut(cluster, *[pair for other in ("node0", "node1") for pair in (("node2", other), (other, "node2"))])
        until(lambda: "node2 cannot be reached" in cluster.log("head0"), 60) or missed("the cut was not noticed")
    job = cluster.detach("--output=s3://bucket/out/", "--with=head", "bash", "--", "-c", f"head -c {SIZE} /dev/urandom > result")
    uploads = lambda: sum(head.startswith("POST /bucket/out/result?uploads") for head in proxy.requests)
    until(lambda: about(cluster, job).get("ended_at") or uploads() > ENOUGH, 240) or missed(f"after {uploads()} uploads: {about(cluster, job)}")
    found = job_row(cluster, job)
result = server.bucket / "out/result"
verdict(found["exit_status"] == 0 and result.stat().st_size == SIZE,
        f"the upload was begun {uploads()} times, the job's status is {found['exit_status']}, and it says: {found['reason'] or found['waiting']}")
