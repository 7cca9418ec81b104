#!/usr/bin/env python3
"""Rank 1 sends rank 0 its result of 120 MiB and exits. Its node then dies, before rank 0 has read that. Ranks 0 and 2 have 350 MiB each,
on the two nodes of 456 MiB that are left. Threads that do not all fit take turns (M9), so the message should arrive (B18) and the job end.
Instead nothing makes room for a thread that has exited. The job hangs for good, and `jobs` shows it as running, with no reason (C9)."""
# Expected to fail.
import os
from pathlib import Path

from rig import Cluster, build, cannot_tell, until, verdict

program = build(Path(__file__).with_name("late-reader.c"))
with Cluster(nodes=3, cpus=1, memory="512MiB") as cluster:
    job = cluster.detach("-n", 3, program, "--", 120, 350, 20)
    ended = until(lambda: [it for it in cluster.listing("threads", job) if it["state"] == "exited" and cluster.listing("jobs", job)[0]["threads"] == 2], 18)
    if not ended:
        cannot_tell("rank 1 did not exit in time")
    if not os.environ.get("CONTROL"):
        cluster.kill(ended[0]["node"])
    status, _, err = cluster.call("wait", job, limit=150)
    info, out = cluster.listing("jobs", job)[0], cluster.call("logs", job)[1]
    threads = [(it["state"], it["node"]) for it in cluster.listing("threads", job)]
if status is None:
    verdict(False, f"after 150 s the job was {info['state']}, its reason was {info['waiting']!r}, and its threads were {threads}")
verdict(status == 0 and out == "got 7\n", f"the job ended with {status} and {out!r} {err.strip()}")
