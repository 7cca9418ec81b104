#!/usr/bin/env python3
"""A job is suspended, and every node is then replaced: one crashes, and the others are told to stop. All their disks go. Once it is resumed,
the job must finish with the numbers that it had drawn. That is tried with each kind of recovery."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import Cluster, build, cannot_tell, until, verdict

program = build(Path(__file__).with_name("large-ranks.c"))


def replace_all_nodes(cluster: Cluster, recovery: str) -> None:
    job = cluster.detach("-n", 4, "--recovery", recovery, program)
    until(lambda: cluster.call("logs", job)[1].count("drew") == 4, 60) or cannot_tell("the job did not start")
    cluster.call("suspend", job)
    until(lambda: not any(it["node"] for it in cluster.listing("threads", job)), 30) or cannot_tell("the job was not suspended")
    for names in ["node0"], ["node1", "node2"], ["node3"]:
        for name in set(names) - {"node0"}:
            cluster.running[name].terminate()
        for name in set(names) - {"node0"}:
            cluster.running[name].wait()
        cluster.kill(*names)
        for name in names:
            cluster.wipe(name)
        cluster.start(*names)
        cluster.call("health", "--wait")[0] == 0 or verdict(False, f"with --recovery {recovery}, the copies of {names} were not made again")
    cluster.call("resume", job)
    status, _, err = cluster.call("wait", job)
    lines = cluster.call("logs", job)[1].splitlines()
    drawn, kept = (sorted(line[5:] for line in lines if line.startswith(word)) for word in ("drew", "kept"))
    (status, kept) == (0, drawn) or verdict(False, f"with --recovery {recovery}, the job had status {status}. {err.strip()}")


for kind in "thread", "job":
    with Cluster(nodes=4) as four:
        replace_all_nodes(four, kind)
verdict(True, "both jobs finished with the numbers that they had drawn")
