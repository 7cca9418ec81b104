#!/usr/bin/env python3
"""One node of four can reach the others, but they cannot reach it: a closed port, or a host name that they cannot resolve.
Jobs must finish, whether they start before or after that is known, and `health` must name the node. Once it is mended it must be used again."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("work.c"))
cluster = Cluster(nodes=4)
cluster.nodes.pop()
unreachable = cluster.commands.pop("node3") + ["--advertise", f"127.0.0.1:{cluster.port + 99}"]  # Nothing listens there.
with cluster:
    if cluster.call("run", "-n", 8, program, "--", "ring")[0] != 0:
        cannot_tell("the job does not even run on sound nodes")
    cluster.commands["node3"] = unreachable
    cluster.start("node3")
    until(lambda: len(cluster.listing("nodes")) == 4, 30) or cannot_tell("node3 did not join")
    for when in "at once", "later":
        job = cluster.detach("-n", 8, program, "--", "ring")
        status = cluster.call("wait", job, limit=60)[0]
        if status != 0:
            verdict(False, f"a job that started {when} gave {status}; its reason is {cluster.listing('jobs')[-1]['waiting']}")
    if not until(lambda: (health := cluster.call("health"))[0] != 0 and "cannot reach node3" in health[1] + health[2], 20):
        verdict(False, "`health` does not name node3")

    cluster.kill("node3")
    cluster.commands["node3"] = unreachable[:-2]
    cluster.start("node3")
    for node in cluster.nodes:
        cluster.call("drain", node)
    status = cluster.call("run", "-n", 2, program, "--", "ring")[0]
    verdict(status == 0, f"the jobs finished, and one that only the mended node3 could run gave {status}")
