#!/usr/bin/env python3
"""A link carries 2 MB a second, and cuts every connection after 5 s. A job's file of 16 MiB takes 8 s to cross it.

`fetch` gets a job's files, and any request may be repeated. But each repeat starts at byte 0, and the route has no
offset or Range, so the file can never be had, and nothing is said for ten minutes. CONTROL=1 cuts nothing.
"""
import os
import time

from rig import SCRATCH, Cluster, verdict
from tcp_link import linked

carried = []


def new_connection():
    cut_at = time.time() + (999 if os.environ.get("CONTROL") else 5)

    def carry(_, data):
        carried.append(len(data))
        time.sleep(len(data) / 2e6)
        return time.time() < cut_at
    return carry


with Cluster(nodes=2) as cluster:
    job = cluster.detach("dd", "--", "if=/dev/urandom", "of=result", "bs=1M", "count=16", "iflag=fullblock")
    cluster.call("wait", job)
    status, _, err = cluster.call("fetch", job, config=linked(cluster, new_connection), limit=45)
    cluster.call("fetch", "--output-dir", "direct", job)
verdict(status == 0 and (SCRATCH / "result").read_bytes() == (SCRATCH / "direct/result").read_bytes(), f"fetch gave {status} after {sum(carried) >> 20} MiB had crossed, and said {err!r}")
