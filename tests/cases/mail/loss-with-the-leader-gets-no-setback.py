#!/usr/bin/env python3
"""As in `third-rank-leaves-mail-in-the-quota.py`, but the first two ranks have just taken checkpoints, and the controller dies with the third rank's node.
The allocation must still wait until the lost work is done again. With an argument, the controller is left alone."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

source, text = SCRATCH / "saved.c", Path(__file__).with_name("third-rank-leaves-mail-in-the-quota.c").read_text()
source.write_text(text.replace("8000000000", "16000000000").replace("    if (tw_me() == 1) {", "    tw_checkpoint();\n    if (tw_me() == 1) {").replace("sleep(2)", "sleep(3)").replace('    dprintf(1, "ready', '    sleep(1), dprintf(1, "ready'))
program = build(source)
with Cluster(nodes=3, cpus=1) as cluster:
    cluster.call("tenant", "set", "default", "--max-memory", "100MiB")
    job = cluster.detach("-n", 3, "--recovery", "thread", "--checkpoint-every", "never", program)
    for rank in range(3):
        if cluster.call("move", job, "--rank", rank, "--to", f"node{rank}")[0] != 0:
            cannot_tell("a move failed")
    until(lambda: "ready" in cluster.call("logs", job)[1], 90) or cannot_tell("the third rank did not get ready")
    victims = ["node2"] if sys.argv[1:] else ["node2", "head0"]
    cluster.kill(*victims)
    cluster.start(*victims)
    until(lambda: cluster.listing("nodes"), 60)
    status = cluster.call("wait", job, limit=120)[0]
    verdict(status == 0, f"the job has status {status} (None is a hang): {' '.join(cluster.call('logs', job)[2].split())}")
