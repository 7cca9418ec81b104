#!/usr/bin/env python3
"""An allocation waits five seconds for mail to be received. Time in which the controller is away, so that the receiver is frozen, must not count."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_suffix(".c"))
cluster = Cluster(nodes=2)
cluster.commands["head0"] += ["--lease", "1500ms"]
with cluster:
    cluster.call("tenant", "set", "default", "--max-memory", "100MiB")
    for outage_s in (0, 8):
        job = cluster.detach("-n", 2, "--recovery", "thread", program)
        for rank in range(2):
            if cluster.call("move", job, "--rank", rank, "--to", f"node{rank}")[0] != 0:
                cannot_tell("a move failed")
        if not until(lambda: "sent" in cluster.call("logs", job)[1], 30):
            cannot_tell("the mail was not sent")
        if outage_s:
            time.sleep(0.5)
            cluster.signal(signal.SIGSTOP, "head0")
            time.sleep(outage_s)
            cluster.signal(signal.SIGCONT, "head0")
        status = cluster.call("wait", job, limit=60)[0]
        _, out, err = cluster.call("logs", job)
        if status != 0 and not outage_s:
            cannot_tell(f"the job does not succeed with no fault: {err}")
    if status != 0 or "done" not in out:
        verdict(False, f"a pause of the controller ended the job with status {status} (None is a hang): {' '.join(err.split())}")
    verdict(True, "the allocation waited until the receiver had taken its mail")
