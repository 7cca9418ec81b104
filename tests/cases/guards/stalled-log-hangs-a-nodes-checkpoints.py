#!/usr/bin/env python3
"""A job goes on after one machine's crash, and a job that waits says why.

The collector that reads one node's standard error stops reading, so that pipe is full. Then another node crashes, which has the second copy of a
thread's checkpoints. Two sound nodes are left, so the job should finish.

The tenant's kernel thread for checkpoints logs "cannot write checkpoints to" (node/src/replicas/saves/write.rs), and that used to block it for good. The node
kept its lease, so nothing was restored, and `tw_checkpoint` never returned. CONTROL=1 keeps reading the pipe."""
from guards_rig import CONTROL, HERE, LogPipe
from listings import job_row, rows
from rig import Cluster, build, cannot_tell, missed, until, verdict

PATIENCE_S = 240
program, cluster = build(HERE / "savers.c"), Cluster(nodes=4)
pipes = {node: LogPipe(cluster, node) for node in cluster.nodes}
with cluster:
    job = cluster.detach(program, "--", 60)
    until(lambda: "step 1" in cluster.call("logs", job)[1], 120) or cannot_tell("the job did not start")
    thread = rows(cluster, "threads", job)[0]
    thread["node"] or missed("the thread has no node")
    if not CONTROL:
        pipes[thread["node"]].stall()
    cluster.kill(next((it for it in thread["holders"] if it != thread["node"]), None) or missed(f"the thread has no second holder: {thread}"))
    status = cluster.call("wait", job, limit=PATIENCE_S)[0]
    steps, info = cluster.call("logs", job)[1].count("step"), job_row(cluster, job)
    state = next(it["state"] for it in rows(cluster, "nodes") if it["name"] == thread["node"])
verdict(status == 0, f"after up to {PATIENCE_S} s the job has done {steps} of 60 steps, is {info['state']}, and waits for {info['waiting']}; its first node is {state}")
