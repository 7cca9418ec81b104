#!/usr/bin/env python3
"""A cluster of six shrinks to two. The four nodes that go have ranks that have exited, and keep mail for the job's one living thread.
First they are drained and then switched off. Then, in another cluster, they are only sent SIGTERM. Both jobs must give the right sum."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import Cluster, build, cannot_tell, until, verdict

program = build(Path(__file__).with_name("gather.c"))


def shrink(cluster: Cluster, by_hand: bool) -> None:
    job = cluster.detach("-n", 32, program, "--", 15)

    def living() -> list[dict]:
        return [it for it in cluster.listing("threads", job) if it["state"] != "exited"]

    until(lambda: len(living()) == 1, 12) or cannot_tell("the other ranks have not exited")
    home = living()[0]["node"]
    leaving = [name for name in cluster.nodes if name != home][:4]
    for name in leaving:
        if by_hand:
            cluster.call("drain", name)[0] == 0 or verdict(False, "a drain failed")
        else:
            cluster.running[name].terminate()
    by_hand or until(lambda: all(cluster.running[name].poll() == 0 for name in leaving), 30)
    cluster.kill(*leaving)
    status, _, err = cluster.call("wait", job, limit=60)
    if (status, cluster.call("logs", job)[1]) != (0, "496\n"):
        verdict(False, f"after {'drains' if by_hand else 'SIGTERM'} the job had status {status}. {err.strip()}")


for way in True, False:
    with Cluster(nodes=6) as six:
        shrink(six, way)
verdict(True, "both jobs gave the right sum")
