#!/usr/bin/env python3
"""With --cpus, one OS thread has a segmentation fault, or calls `_exit(3)`, while another's `write` waits for room.
The process's end waits for that call, but its other OS threads run no further: they make no file, and cannot change the status."""
from pathlib import Path

from rig import SCRATCH, Cluster, build, verdict

program = build(Path(__file__).with_name("faults.c"), "-pthread")
with Cluster(nodes=2, cpus=3) as cluster:
    for how, wanted in [("segv", 139), ("exit", 3)]:
        folder = SCRATCH / how
        folder.mkdir()
        job = cluster.detach("--cpus", 3, program, "--", how, cwd=folder)
        status, _, why = cluster.call("wait", job, limit=300)
        cluster.call("fetch", job, cwd=folder)
        made = [it.name for it in folder.rglob("result*")]
        if status != wanted or made:
            verdict(False, f"after its {how} the job had status {status}, and made {made}: {why}")
verdict(True, "both programs stopped where they died")
