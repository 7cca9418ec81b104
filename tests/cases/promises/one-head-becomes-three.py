#!/usr/bin/env python3
"""A cluster with one controller is given two more, with the flags under "Three controllers" in docs/OPERATIONS.md. The old head must refuse to start.
The other two lead an empty cluster, which the nodes join. Going back to the old flags must save the running job."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("work.c"))
cluster = Cluster(nodes=3, heads=3)
three = cluster.commands
alone = three["head0"][:three["head0"].index("--peers")]
cluster.commands = {"head0": alone} | {name: three[name] for name in cluster.nodes}
heads = [name for name in three if name not in cluster.nodes]
with cluster:
    job = cluster.detach("-n", 3, program, "--", "notes", 45)
    if not until(lambda: cluster.call("logs", job)[1].count("saved") == 3, 30):
        cannot_tell("the job did not start")

    cluster.kill("head0")
    cluster.commands = three
    cluster.start(*heads)
    until(lambda: sum(node["state"] == "up" for node in cluster.listing("nodes")) == 3, 60)
    time.sleep(8)
    if "nothing moves it into etcd" not in cluster.log("head0"):
        verdict(False, "the old head overlooked its catalog")
    listed = [it["id"] for it in cluster.listing("jobs")]

    cluster.kill(*heads)
    cluster.commands["head0"] = alone
    cluster.start("head0")
    status = cluster.call("wait", job, limit=75)[0]
    info = next(it for it in cluster.listing("jobs") if it["id"] == job)
    verdict(status == 0, f"the three heads listed the jobs {listed}; in the end the job is {info['state']}: {info['reason'] or info['waiting']}")
