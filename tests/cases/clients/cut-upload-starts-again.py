#!/usr/bin/env python3
"""A link cuts every connection after 8 MiB. An input of 16 MiB must still arrive, so no try may start at byte 0 again."""
import os

from rig import SCRATCH, Cluster, verdict
from tcp_link import linked


def new_connection():
    carried = []

    def carry(_, data):
        carried.append(len(data))
        return sum(carried) < 8 << 20
    return carry


os.environ["TMPDIR"] = str(SCRATCH)
(SCRATCH / "big").write_bytes(os.urandom(16 << 20))
with Cluster(nodes=2, cpus=1) as cluster:
    status, out, err = cluster.call("run", "--input=big", "wc", "--", "-c", "big", config=linked(cluster, new_connection), limit=15)
verdict((status, out) == (0, "16777216 big\n"), f"run gave {status}, {out!r} and {err!r}")
