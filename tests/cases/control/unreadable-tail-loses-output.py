#!/usr/bin/env python3
"""A lone controller loses power while it appends to a job's output. The page that it was rewriting, and the next, can no longer be read.
All that had been confirmed must still be there, and the job must finish."""
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import SCRATCH, Cluster, build, cannot_tell, until, verdict

here, bad = Path(__file__).resolve().parent, SCRATCH / "bad"
bad.mkdir()
program = build(here / "jobs.c")
subprocess.run(["gcc", "-O2", "-shared", "-fPIC", here / "unreadable-tail.c", "-o", SCRATCH / "disk.so"], check=True)
cluster = Cluster(nodes=2)
cluster.env["head0"] = {"LD_PRELOAD": str(SCRATCH / "disk.so"), "BAD_PAGES": str(bad)}
with cluster:
    job = cluster.detach(program, "--", "tick", 50)
    until(lambda: "tick 20" in cluster.call("logs", job)[1], 30) or cannot_tell("the job did not start")
    cluster.kill("head0")
    segment = max((cluster.folder / "head0/output").iterdir(), key=lambda file: file.stat().st_size)
    last = segment.stat().st_size // 4096
    with segment.open("ab") as file:
        file.write(b"?" * 4096)
    for page in last, last + 1:
        (bad / f"{segment.stat().st_ino}-{page}").touch()
    cluster.start("head0")
    status, _, err = cluster.call("wait", job, limit=30)
    lines = cluster.call("logs", job, limit=10)[1].splitlines()
    verdict(status == 0 and lines == [f"tick {n}" for n in range(50)], f"the job had status {status}, and {len(lines)} of its 50 lines. {err.strip()}")
