#!/usr/bin/env python3
"""The only controller loses power as it begins to append to a job's output, which leaves garbage in the 4 KiB sector that it was writing.
It comes back with its disk, so the line that it had shown must still be there, and the job must finish."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import Cluster, build, cannot_tell, until, verdict

SECTOR = 4096

program = build(Path(__file__).with_name("two-lines.c"))
with Cluster(nodes=2) as cluster:
    cluster.call("tenant", "add", "held", "--max-threads", 1)
    job = cluster.detach("--tenant", "held", program)
    until(lambda: "first" in cluster.call("logs", job)[1], 120) or cannot_tell("the job did not start")
    cluster.kill("head0")
    for path in (cluster.folder / "head0").rglob("output/*"):
        with open(path, "r+b") as file:
            file.seek(path.stat().st_size // SECTOR * SECTOR)
            file.write(b"\xa5" * SECTOR)
    cluster.start("head0")
    until(lambda: cluster.call("tenant", "set", "held", "--max-threads", 2)[0] == 0, 120) or cannot_tell("the controller did not start")
    status = cluster.call("wait", job, limit=45)[0]
    _, out, err = cluster.call("logs", job)
    verdict((status, out) == (0, "first\nsecond\n"), f"status {status} (None is a hang), and the output {out!r}. {err.strip()}")
