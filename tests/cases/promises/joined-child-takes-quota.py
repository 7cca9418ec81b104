#!/usr/bin/env python3
"""Three ranks that have joined all their children, under a quota of 100 threads, must be able to spawn 97 more, even if a node dies
just after the joins.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("quota.c"))


def attempt(victim):
    job = cluster.detach("-n", 3, "--recovery", "thread", program)
    for rank, node in enumerate(cluster.nodes):
        cluster.call("move", job, "--rank", rank, "--to", node)
    env = os.environ | {"TIDEWATER_CONFIG": str(cluster.config)}
    with subprocess.Popen(["timeout", "60", BIN, "logs", "-f", job], env=env, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as log:
        if log.stdout.readline() != "joined\n":
            cannot_tell("the job did not get to its joins")
        if victim:
            cluster.kill(victim)
            cluster.start(victim)
        count, why = log.stdout.readline().strip().split(" ", 1)
    cluster.call("health", "--wait")
    until(lambda: all(node["state"] == "up" for node in cluster.listing("nodes")), 30)
    return int(count), why


with Cluster(nodes=3) as cluster:
    cluster.call("tenant", "set", "default", "--max-threads", 100)
    if (control := attempt(None))[0] != 97:
        cannot_tell(f"with no crash it got {control}")
    for tried in range(1, 9):
        count, why = attempt(cluster.nodes[1 + tried % 2])
        if count != 97:
            verdict(False, f"after crash {tried} it got {count} children, and 97 with no crash: {why}")
    verdict(True, "it got 97 children after each of 8 crashes")
