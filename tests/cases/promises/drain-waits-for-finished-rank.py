#!/usr/bin/env python3
# Expected to fail.
"""In a job that recovers as a whole, as MPI jobs do, rank 1 has exited while rank 0 works on. Draining rank 1's node should return, and leave it free to stop.
`drain` and `move` hang, without a word, until the whole job ends; and stopping the node anyway rolls the running rank back."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("work.c"))
with Cluster(nodes=3) as cluster:
    job = cluster.detach("-n", 4, "--recovery", "job", program, "--", "linger", 1000)
    until(lambda: "working" in cluster.call("logs", job)[1], 30)
    time.sleep(3)
    threads = cluster.listing("threads", job)
    finished = next((it for it in threads[1:] if it["node"] != threads[0]["node"]), None)
    if len(threads) == 1:
        verdict(True, "no node has a finished rank")
    if not finished or finished["state"] != "exited":
        cannot_tell(f"the ranks are not as planned: {threads}")
    node = finished["node"]

    moved = cluster.call("move", job, "--rank", finished["id"], "--to", threads[0]["node"], limit=15)
    drained = cluster.call("drain", node, limit=40)
    epoch = cluster.listing("threads", job)[0]["epoch"]
    cluster.running[node].terminate()
    cluster.running.pop(node).wait()
    time.sleep(5)
    rolled_back = cluster.listing("threads", job)[0]["epoch"] != epoch

    def told(result):
        return "hung" if result[0] is None else f"gave {result[0]} {result[2].strip()}".strip()

    behaved = None not in (moved[0], drained[0]) and not (drained[0] == 0 and rolled_back)
    verdict(behaved, f"`move` {told(moved)}, `drain {node}` {told(drained)}, and stopping {node} {'rolled' if rolled_back else 'did not roll'} rank 0 back")
