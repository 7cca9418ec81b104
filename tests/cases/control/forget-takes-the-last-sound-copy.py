#!/usr/bin/env python3
"""Both holders of a checkpoint die. One comes back with its copy corrupt, so `forget` must refuse the other, and the job must finish when that is back.
If the copy is sound, `forget` must agree, and the job must finish without that node."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("jobs.c"))
for is_corrupt in (True, False):
    with Cluster(nodes=3) as cluster:
        job = cluster.detach("--recovery", "thread", program, "--", "tick", 100)
        until(lambda: "tick 12" in cluster.call("logs", job)[1], 60) or cannot_tell("the job did not start")
        back, last = cluster.listing("threads", job)[0]["holders"]
        cluster.kill(*cluster.nodes)
        if is_corrupt:
            heap = cluster.folder / back / "chains/heap"
            heap.write_bytes(b"?" * heap.stat().st_size)
        cluster.start(*(node for node in cluster.nodes if node != last))
        is_waiting = lambda: any(last in (it["waiting"] or "") for it in cluster.listing("jobs"))
        is_up = lambda: [it["name"] for it in cluster.listing("nodes") if it["state"] != "up"] == [last]
        until(lambda: is_waiting() and is_up(), 40) or cannot_tell("the job does not wait for the node that is down")
        forgot, _, said = cluster.call("forget", last)
        if is_corrupt:
            cluster.start(last)
        status, _, err = cluster.call("wait", job, limit=60)
        if (forgot == 0) == is_corrupt or status != 0:
            verdict(False, f"with the other copy {'corrupt' if is_corrupt else 'sound'}, `forget` had status {forgot}, and the job {status}. {said.strip()} {err.strip()}")
verdict(True, "`forget` refused only the node with the last sound copy")
