#!/usr/bin/env python3
"""A job fails because a message fits on no node. No machine fails, and its files are whole and saved, so `fetch` must deliver them and succeed."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import SCRATCH, Cluster, build, cannot_tell, verdict

program = build(Path(__file__).with_name("refused-message.c"))
with Cluster(nodes=3, memory="400MiB") as cluster:
    job = cluster.detach("-n", 2, program)
    status, _, err = cluster.call("wait", job, limit=300)
    if status != 125 or "no room for a message" not in err:
        cannot_tell(f"the job had status {status}. {err.strip()}")
    status, _, err = cluster.call("fetch", job)
    files = [path.read_text() for path in SCRATCH.glob("result-*")]
    verdict((status, files) == (0, ["hours of work\n"] * 2), f"fetch had status {status}, and got {files}. {err.strip()}")
