#!/usr/bin/env python3
# Needs root.
"""Publishing that fails on one node is tried on others (STORES.md), even if no node can be blamed.

As a large result's upload begins, all three nodes are cut off from one another. They reach the controller and the store, and two have a
copy of the result. The parts that the third is given must go to those."""

import sys
import threading

sys.path.append("tests/cases/control")
from cut_links import cut, mark_members

# isort: split
from listings import job_row
from own_limits import keep_in_memory
from rig import Cluster, missed, until, verdict
from s3 import Proxy, S3Server
from store_cases import MIB, about, allowing

SIZE, ENOUGH, BEGIN = 128 * MIB, 2, "POST /bucket/out/result?uploads"
keep_in_memory(3)
server, is_cut = S3Server(), threading.Event()
proxy, cluster = Proxy(server), Cluster(nodes=3, cpus=1)
proxy.on_request = lambda head: head.startswith(BEGIN) and is_cut.wait() and None


def uploads():
    return sum(head.startswith(BEGIN) for head in proxy.requests)


mark_members(cluster)
with allowing(cluster, proxy.endpoint):
    job = cluster.detach(
        "--output=s3://bucket/out/",
        "--with=head",
        "bash",
        "--",
        "-c",
        f"head -c {SIZE} /dev/urandom > result",
    )
    until(uploads, 240) or missed(f"no upload began: {about(cluster, job)}")
    cut(cluster, *[(a, b) for a in cluster.nodes for b in cluster.nodes if a != b])
    is_cut.set()
    until(lambda: about(cluster, job).get("ended_at") or uploads() > ENOUGH, 240)
    found = job_row(cluster, job)
verdict(
    found["exit_status"] == 0 and (server.bucket / "out/result").stat().st_size == SIZE,
    f"the upload was begun {uploads()} times, and the job gave {found['exit_status']}: {found['reason'] or found['waiting']}",
)
