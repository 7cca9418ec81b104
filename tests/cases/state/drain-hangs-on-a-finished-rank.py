#!/usr/bin/env python3
# Expected to fail.
"""`drain` should return, since the node's only thread has exited and the other nodes are nearly empty.
In a job that recovers as a whole, as MPI jobs do, the controller counts a finished rank as living and its node will not move it. So `drain`,
and `move` too, wait until the whole job ends."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("first_stays.c"))
with Cluster(nodes=3) as cluster:
    job = cluster.detach("-n", 3, "--recovery", os.environ.get("RECOVERY", "job"), program)  # RECOVERY=thread is the control.
    time.sleep(4)
    running = next(thread["node"] for thread in cluster.listing("threads", job) if thread["rank"] == 0)
    for node in set(cluster.nodes) - {running}:
        status, _, error = cluster.call("drain", node, limit=75)
        if status != 0:
            verdict(False, f"`drain {node}` " + ("has not returned after 75 s" if status is None else f"says: {error.strip()}"))
    verdict(True, "the drains returned")
