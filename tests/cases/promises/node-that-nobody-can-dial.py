#!/usr/bin/env python3
# Expected to fail.
"""One node of four can reach the others, but they cannot reach it: a closed port, or a host name that they cannot resolve.
Jobs should run on the three sound nodes, or say why they wait. It is shown as up and given threads, every job that has one there hangs with no reason, and `health` exits 0."""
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
    time.sleep(10)
    job = cluster.detach("-n", 8, program, "--", "ring")
    status = cluster.call("wait", job, limit=60)[0]
    why, health = cluster.listing("jobs")[-1]["waiting"], cluster.call("health")[0]
    state = next((node["state"] for node in cluster.listing("nodes") if node["name"] == "node3"), "absent")
    verdict(status is not None or "node3" in (why or ""),
            f"after 60 s the job has {'hung' if status is None else 'ended'}; its reason is {why}, node3 is {state}, and `health` exits {health}")
