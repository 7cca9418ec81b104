#!/usr/bin/env python3
"""A job runs on a node whose disk cannot take the file that it then wants. It must go on elsewhere."""
import os

from client_rig import PROJECT, native
from late_rig import attach, finish
from rig import Cluster, cannot_tell, until, verdict

(PROJECT / "big2").write_bytes(os.urandom(80 << 20))
SCRIPT = "cksum < big$((1 + 1))"
cluster = Cluster(nodes=3, cpus=1)
cluster.wrappers["node0"] = ["env", "--ignore-signal=XFSZ", "prlimit", f"--fsize={64 << 20}"]
with cluster:
    for node in cluster.nodes[1:]:
        cluster.call("drain", node)
    client, _ = attach(cluster, "sum", "bash", "--", "-c", SCRIPT)
    if not until(lambda: "cannot store" in cluster.log("node0"), 60):
        cannot_tell(f"node0 never failed to store the file: {finish(client, 1)}")
    for node in cluster.nodes[1:]:
        cluster.call("undrain", node)
    got = finish(client, 60)
verdict(got[:2] == native("bash", "-c", SCRIPT), f"run gave {got}")
