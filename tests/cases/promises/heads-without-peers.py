#!/usr/bin/env python3
"""Three controllers share an etcd cluster, but --peers leaves some out. Each must refuse to run so, and say why.
Otherwise it confirms output on too few disks, and after a failover takes that output for lost."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

cluster = Cluster(nodes=0, heads=3)
peers = cluster.peers.split(",")
for name, listed in [("head0", []), ("head1", peers[1:2]), ("head2", peers[1:])]:
    at = cluster.commands[name].index("--peers")
    cluster.commands[name][at:at + 2] = ["--peers", ",".join(listed)] if listed else []
heads = ["head0", "head1", "head2"]
cluster.start(*heads)
try:
    def refused():
        return [name for name in heads if cluster.running[name].poll() and "list them all in --peers" in cluster.log(name)]

    until(lambda: refused() == heads, 30)
    verdict(refused() == heads, f"these refused to run: {refused()}")
finally:
    cluster.__exit__()
