#!/usr/bin/env python3
"""docs/API.md says that any request may be repeated after a lost reply, and the command line does repeat them.
Each command here loses the first reply that follows its effect, and must succeed all the same. Removing what never existed must still fail."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *
from relay import relayed

awaited = []


def has_taken_effect():
    return awaited and awaited[0]() and awaited.pop()


def names(*words):
    return [it["name"] for it in cluster.listing(*words)]


with Cluster(nodes=3) as cluster:
    config, failed = relayed(cluster, has_taken_effect), []
    cluster.kill("node2")
    until(lambda: any(node["state"] == "down" for node in cluster.listing("nodes")), 30)
    cluster.call("tenant", "add", "host")
    token = SCRATCH / "host.toml"
    token.write_text(cluster.call("tenant", "token", "host", "--config")[1])
    cluster.call("drain", "node0")
    effects = {
        "undrain node0": lambda: any((it["name"], it["state"]) == ("node0", "up") for it in cluster.listing("nodes")),
        "tenant revoke host": lambda: cluster.call("jobs", config=token)[0] == 125,
        "tenant add guest": lambda: "guest" in names("tenant", "list"),
        "tenant set guest --weight 2": lambda: any(it["weight"] == 2 for it in cluster.listing("tenant", "list")),
        "tenant remove guest": lambda: sorted(names("tenant", "list")) == ["default", "host"],
        "forget node2": lambda: sorted(names("nodes")) == ["node0", "node1"],
    }
    for command, effect in effects.items():
        awaited[:] = [effect]
        status, _, err = cluster.call(*command.split(), config=config)
        if status != 0 or awaited:
            failed.append(f"`{command}` gave {status} ({err.strip().split(';')[0]})")
    failed += [f"`{it}` succeeded" for it in ("tenant remove nobody", "forget nothing") if cluster.call(*it.split())[0] != 125]
    verdict(not failed, "; ".join(failed) or "every command outlived a lost reply")
