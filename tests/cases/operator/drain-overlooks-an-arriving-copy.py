#!/usr/bin/env python3
"""The operator drains four of six nodes side by side, a few seconds apart: first the two that hold a finished job's large file, then two more.
When all four drains have returned 0, their power is cut.

Any number of drained nodes may be switched off together, and a drained node stays empty. But a drain does not count a copy that is on its way to
the node. It returns at once, and the copy is then recorded there and replaces an older one. So both copies end on drained nodes, and the file goes
with them. The links are slow so that each copy takes seconds, as a full volume's does. With CONTROL=1 each drain returns before the next begins.
"""
from concurrent.futures import ThreadPoolExecutor

from operator_rig import (
    CONTROL,
    fetch_fault,
    finished_job,
    nodes_with_volumes,
    wait_until_up,
)
from rig import Cluster, cannot_tell, until, verdict

MIB = 48
cluster = Cluster(nodes=6)
for name in cluster.nodes:
    cluster.commands[name] += ["--link", "100Mbit"]
nodes, commands = cluster.nodes, cluster.commands
cluster.nodes, cluster.commands = nodes[:2], {name: commands[name] for name in ["head0", *nodes[:2]]}
with cluster, ThreadPoolExecutor(1 if CONTROL else 4) as pool:
    job = finished_job(cluster, MIB)
    cluster.nodes, cluster.commands = nodes, commands
    cluster.start(*nodes[2:])
    wait_until_up(cluster, *nodes)
    drains = {}
    while len(drains) < 4:
        name, *_ = until(lambda: [it for it in nodes_with_volumes(cluster) if it not in drains], 60) or cannot_tell("no copy was begun")
        drains[name] = pool.submit(cluster.call, "drain", name, limit=100)
    all(drain.result()[0] == 0 for drain in drains.values()) or cannot_tell("a drain failed")
    cluster.kill(*drains)
    fault = fetch_fault(cluster, job, MIB)
    print(cluster.call("health")[1])
    verdict(not fault, f"the drains of {', '.join(drains)} returned 0, and with those nodes off {fault}" if fault else "the file outlived the drained nodes")
