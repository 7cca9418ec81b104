#!/usr/bin/env python3
"""All wall clocks are set an hour forward. Then the controller and each node restart in turn, so threads are replayed from their births.
No sleep or alarm may end for that. The wall clock must follow, and waits for a time on it must still end."""
from pathlib import Path

from rig import build, cannot_tell, until, verdict
from stepped_clocks import NAPPER, SteppedCluster

RUNS = {"sleep": [NAPPER, "--", 600], "alarm": [NAPPER, "--", 100000, 600], "wall": [build(Path(__file__).with_name("two-clocks.c"))]}
with SteppedCluster() as cluster:
    jobs = {name: cluster.detach("--checkpoint-every", "never", *words) for name, words in RUNS.items()}
    until(lambda: all("asleep" in cluster.call("logs", job)[1] for job in jobs.values()), 60) or cannot_tell("the jobs did not start")
    cluster.step(3600)
    followed = cluster.call("wait", jobs.pop("wall"), limit=90)[0]
    for name in ["head0", *cluster.nodes]:
        cluster.kill(name)
        cluster.start(name)
        until(lambda: cluster.call("run", "-n", 3, NAPPER, "--", 1)[0] == 0, 90) or cannot_tell(f"the cluster did not get over {name}")
    for job in jobs.values():
        until(lambda job=job: all(it["node"] for it in cluster.listing("threads", job)), 60)
    ended = {name: cluster.call("wait", job, limit=5)[0] for name, job in jobs.items()}
verdict(followed == 0 and set(ended.values()) == {None}, f"the watcher of the wall clock had status {followed}, and the sleepers {ended}")
