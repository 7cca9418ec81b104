#!/usr/bin/env python3
"""A job that spawns without pause is suspended again and again. Its children must be suspended with it, and each must be joined once."""
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import Cluster, build, verdict

program = build(Path(__file__).with_name("spawner.c"))
with Cluster(nodes=3) as cluster:
    cluster.call("tenant", "set", "default", "--max-threads", 64)
    job, suspensions = cluster.detach(program), 0
    while suspensions < 20 and (status := cluster.call("suspend", job, limit=20)[0]) != 125:
        states = {it["state"] for it in cluster.listing("threads", job)}
        if status != 0 or not states <= {"suspended", "exited"}:
            verdict(False, f"`suspend` had status {status} (None is a hang), and left threads {states}")
        suspensions += 1
        cluster.call("resume", job)
        time.sleep(0.2)
    status, out = cluster.call("wait", job, limit=120)[0], cluster.call("logs", job)[1].strip()
verdict(status == 0 and out == str(sum(range(8000))) and suspensions > 1, f"after {suspensions} suspensions the job had status {status}, and printed {out}")
