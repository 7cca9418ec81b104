#!/usr/bin/env python3
"""A heap in huge pages keeps every byte while parts of it are unmapped, discarded, protected, remapped and forked,
and while its thread is moved, loaded lazily from checkpoints, and restored."""
import itertools
import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import Cluster, build, cannot_tell, until, verdict
from worker_pages import mib, workers

program = build(Path(__file__).with_name("huge-heap.c"))
with Cluster(nodes=4, cpus=1) as cluster:
    job = cluster.detach("--checkpoint-every", "1s", program, "--", "reshape", 98)
    until(lambda: "filled" in cluster.call("logs", job)[1], 30) or cannot_tell("the job did not start")
    moves = kills = huge = 0
    for turn in itertools.takewhile(lambda _: not cluster.listing("jobs")[0]["ended_at"], range(400)):
        time.sleep([0, 0.1, 1][turn % 3])
        huge += mib(cluster, "AnonHugePages") >= 8
        if turn % 7 == 6 and kills < 12:
            kills += 1
            for pid in workers(cluster):
                try:
                    os.kill(pid, signal.SIGKILL)
                except ProcessLookupError:
                    pass
        else:
            moves += cluster.call("move", job, "--to", cluster.nodes[turn % 4])[0] == 0
    status, last = cluster.call("wait", job)[0], cluster.call("logs", job)[1].splitlines()[-1]
    verdict(status == 0 and last == "right" and huge >= 5,
            f"after {moves} moves and {kills} crashes, {huge} of them from huge pages, the job's status is {status}, and it says: {last}")
