#!/usr/bin/env python3
"""One byte of an input of 96 MiB is changed, and a little is appended. The next run must send only those two chunks."""
import os
import subprocess

from rig import SCRATCH, Cluster, verdict
from tcp_link import linked

sent = []
(SCRATCH / "big").write_bytes(os.urandom(96 << 20))
with Cluster(nodes=2, cpus=1) as cluster:
    config = linked(cluster, lambda: lambda is_request, data: sent.append(len(data) * is_request))
    cluster.call("run", "--input=big", "cksum", "--", "big", config=config)
    with open(SCRATCH / "big", "r+b") as big:
        big.seek(70 << 20)
        big.write(b"changed")
        big.seek(0, os.SEEK_END)
        big.write(b"more")
    sent.clear()
    status, out, err = cluster.call("run", "--input=big", "cksum", "--", "big", config=config)
wanted = subprocess.check_output(["cksum", "big"], cwd=SCRATCH, text=True)
verdict((status, out) == (0, wanted) and sum(sent) < 5 << 20, f"run sent {sum(sent) >> 10} KiB, and gave {status}, {out!r} and {err!r}")
