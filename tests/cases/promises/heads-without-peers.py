#!/usr/bin/env python3
# Expected to fail.
"""Three controllers share an etcd cluster, but --peers was left out. They should refuse to run so, or find each other in the catalog.
Each takes itself for the only one, so a mere restart of the leader fails every running job: "every controller that had a copy has lost its disk"."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("work.c"))
cluster = Cluster(nodes=2, heads=3)
heads = ["head0", "head1", "head2"]
for name in heads:
    at = cluster.commands[name].index("--peers")
    del cluster.commands[name][at:at + 2]
cluster.start(*cluster.commands)
try:
    is_up = until(lambda: sum(node["state"] == "up" for node in cluster.listing("nodes")) == 2, 40)
    if any(cluster.running[name].poll() is not None for name in heads):
        verdict(True, "a controller refused to run so")
    if not is_up:
        cannot_tell("the cluster did not start")
    job = cluster.detach(program, "--", "tick", 150)
    until(lambda: cluster.call("logs", job)[1], 30)
    leader = max(heads, key=lambda name: cluster.log(name).count("job admitted"))
    cluster.kill(leader)
    time.sleep(5)
    cluster.start(leader)
    status, _, err = cluster.call("wait", job)
    verdict(status == 0, f"no disk was lost, and the job gave {status}. {err.strip()}")
finally:
    cluster.__exit__()
