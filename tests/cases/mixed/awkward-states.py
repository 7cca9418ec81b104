#!/usr/bin/env python3
"""Jobs in awkward states are suspended, and then every node is told to stop and loses its disk. Those that are resumed must end with the numbers
that they had drawn. One that stores through a child process's mapping is cancelled instead, and its file must be as new as its output."""
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import SCRATCH, Cluster, build, cannot_tell, until, verdict

RANKS, SECONDS = 3, 15
WAYS = ["anyone", "exited", "large-mail", "preempted", "forked", "half-line", "mapped"]
KINDS = [(way, recovery) for way in WAYS for recovery in ("thread", "job")] + [("unjoined", "thread"), ("spawns", "thread")]


def start_and_suspend(way, recovery):
    job = cluster.detach("-n", RANKS, "--recovery", recovery, program, "--", way, 8, 10**6 if way == "mapped" else SECONDS)
    until(lambda: cluster.call("logs", job)[1].count("drew") == RANKS, 90) or cannot_tell(f"{way} did not start")
    if way == "mapped":
        until(lambda: "stored 0 " in cluster.call("logs", job)[1], 90) or cannot_tell("nothing was stored")
    status, _, err = cluster.call("suspend", job, limit=120)
    status == 0 or verdict(False, f"suspending {way} had status {status}: {err}")
    return job


def numbers(job, word):
    return sorted(int(line.split()[-1]) for line in cluster.call("logs", job)[1].splitlines() if line.startswith(word))


program = build(Path(__file__).with_name("states.c"))
with Cluster(nodes=4) as cluster, ThreadPoolExecutor(4) as pool:
    jobs = list(pool.map(lambda kind: start_and_suspend(*kind), KINDS))
    for names in cluster.nodes[:3], cluster.nodes[3:]:
        for name in names:
            cluster.running[name].terminate()
        for name in names:
            cluster.running.pop(name).wait()
            cluster.wipe(name)
        cluster.start(*names)
        until(lambda: sum(it["state"] == "up" for it in cluster.listing("nodes")) == 4, 60) or cannot_tell("the nodes did not return")
    for (way, _), job in zip(KINDS, jobs, strict=True):
        cluster.call("cancel" if way == "mapped" else "resume", job)
    for (way, recovery), job in zip(KINDS, jobs, strict=True):
        status, _, err = cluster.call("wait", job, limit=180)
        cluster.call("fetch", job, "--output-dir", job)
        files = {path.name: path.read_bytes() for path in (SCRATCH / job).glob("*")}
        if way == "mapped":
            is_right = status == 130 and int.from_bytes(files.get("rank-0", b""), "little") >= max(numbers(job, "stored 0 "))
        else:
            is_right = (status, numbers(job, "kept"), len(files)) == (0, numbers(job, "drew"), (RANKS - 1) * (way == "exited"))
        is_right or verdict(False, f"{way}, with --recovery {recovery}, had status {status} or lost something. {err}")
verdict(True, f"all {len(KINDS)} jobs kept what they had")
