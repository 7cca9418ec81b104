#!/usr/bin/env python3
# Expected to fail.
"""A cluster with one controller is given two more, with the flags under "Three controllers" in docs/OPERATIONS.md. It should keep its jobs, or the old head should refuse to start.
It ignores the catalog in its folder and leads an empty cluster, the nodes erase every checkpoint, and going back to the old flags does not save the running job."""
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
    time.sleep(35)
    listed = [it["id"] for it in cluster.listing("jobs")]

    if job not in listed:
        cluster.kill(*heads)
        cluster.commands["head0"] = alone
        cluster.start("head0")
    status = cluster.call("wait", job, limit=75)[0]
    info = next(it for it in cluster.listing("jobs") if it["id"] == job)
    verdict(status == 0, f"the three heads listed the jobs {listed}; in the end the job is {info['state']}: {info['reason'] or info['waiting']}")
