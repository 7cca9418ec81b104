#!/usr/bin/env python3
"""`forget` must refuse a node that has the last copy of an exited thread's unread mail, and the job must say that it waits for that node.

With an argument the sender lives on, which is the control.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_suffix(".c"))
with Cluster(nodes=4) as cluster:
    job = cluster.detach("-n", 2, "--recovery", "thread", program, "--", *sys.argv[1:])
    if not until(lambda: "sent" in cluster.call("logs", job)[1], 20):
        cannot_tell("nothing was sent")
    time.sleep(2)
    sender = next(it for it in cluster.listing("threads", job) if it["rank"] == 1)
    holders = sender["holders"]
    if sender["node"] not in holders or len(holders) != 2:
        cannot_tell(f"the sender is not beside its checkpoint: {sender}")
    elsewhere = next(node for node in cluster.nodes if node not in holders)
    if cluster.call("move", job, "--rank", 0, "--to", elsewhere)[0] != 0:
        cannot_tell("the move failed")

    wiped, last = holders
    cluster.kill(*holders)
    cluster.wipe(wiped)
    cluster.start(wiped)
    # Until the wiped node has joined again, nobody knows that its copy is gone.
    has_joined = lambda: any(it["pid"] == cluster.running[wiped].pid for it in cluster.listing("nodes"))
    if not until(lambda: has_joined() and [it["name"] for it in cluster.listing("nodes") if it["state"] != "up"] == [last], 20):
        cannot_tell("the nodes are not as they should be")
    reason = until(lambda: any(last in (it["waiting"] or "") for it in cluster.listing("jobs")), 8)
    is_forgotten = cluster.call("forget", last)[0] == 0
    cluster.start(last)
    status, _, err = cluster.call("wait", job, limit=60)
    if is_forgotten or status != 0 or not reason:
        verdict(False, f"`forget` was {'not ' * is_forgotten}refused, the job {'named' if reason else 'did not name'} the node, "
                       f"and it ended with status {status}. {err.strip()}")
    verdict(True, "`forget` was refused, and the job finished when the node came back")
