#!/usr/bin/env python3
"""Both nodes that hold eight large files get SIGTERM, as spot machines do, and their links are slow. They may be gone at any moment, so each file should get one
copy on a node that stays before any gets a second."""
from file_steps import await_state, finish, volumes
from rig import Cluster, cannot_tell, until, verdict

FILES = 8
cluster = Cluster(nodes=4)
nodes, commands = cluster.nodes, cluster.commands
for name in nodes[2:]:
    commands[name] += ["--link", "400Mbit"]
cluster.nodes, cluster.commands = nodes[:2], {name: commands[name] + ["--link", "400Mbit"] for name in nodes[:2]} | {"head0": commands["head0"]}


def copies():
    one, other = ({it.name for it in volumes(cluster, node)} for node in nodes[2:])
    return (one & other or len(one | other) == FILES) and (len(one | other), len(one & other))


with cluster:
    finish(cluster, "write out 40", "-n", FILES)
    cluster.nodes, cluster.commands = nodes, commands
    cluster.start(*nodes[2:])
    await_state(cluster, "up", *nodes)
    for node in nodes[:2]:
        cluster.running[node].terminate()
    first, second = until(copies, 80) or cannot_tell("the files were not copied")
    verdict(first == FILES, f"{second} second copies had been begun when {first} of {FILES} files had a first")
