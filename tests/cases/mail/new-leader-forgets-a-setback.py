#!/usr/bin/env python3
"""As in `third-rank-leaves-mail-in-the-quota.py`, but the controller is restarted while the third rank does its lost work again.
The allocation must still wait until that is done. With the argument `control`, the controller is left alone."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

source = SCRATCH / "longer.c"
source.write_text(Path(__file__).with_name("third-rank-leaves-mail-in-the-quota.c").read_text().replace("8000000000", "16000000000"))
program = build(source)
with Cluster(nodes=3, cpus=1) as cluster:
    cluster.call("tenant", "set", "default", "--max-memory", "100MiB")
    job = cluster.detach("-n", 3, "--recovery", "thread", "--checkpoint-every", "never", program)
    for rank in range(3):
        if cluster.call("move", job, "--rank", rank, "--to", f"node{rank}")[0] != 0:
            cannot_tell("a move failed")
    until(lambda: "ready" in cluster.call("logs", job)[1], 90) or cannot_tell("the third rank did not get ready")
    cluster.kill("node2")
    cluster.start("node2")
    is_back = lambda thread: thread["rank"] == 2 and thread["state"] == "running"
    time.sleep(4)
    until(lambda: any(map(is_back, cluster.listing("threads", job))), 30) or cannot_tell("the third rank was not restored")
    if not sys.argv[1:]:
        cluster.kill("head0")
        cluster.start("head0")
    until(lambda: cluster.listing("nodes"), 60)
    status = cluster.call("wait", job, limit=90)[0]
    verdict(status == 0, f"the job has status {status} (None is a hang): {' '.join(cluster.call('logs', job)[2].split())}")
