#!/usr/bin/env python3
"""A job fails if a rank uses one of your files after messages have told it of another's change. That holds if:

- relay: the message passes through a spawned thread.
- open: it tests for a removed file by opening it, as for a flag or a lock.
- size: it takes the length by `lseek`, as `fseek` and `ftell` do.

It succeeds if it lists a folder in which the file was removed and `remade`, or leaves the file `unused` after opening it to append."""
from pathlib import Path

from rig import SCRATCH, Cluster, build, verdict

RIGHT = {"remade": "1", "unused": "opened"}
program, wrong = build(Path(__file__).with_name("stale.c")), []
with Cluster(nodes=2, cpus=1) as cluster:
    for way in ["relay", "open", "size", *RIGHT]:
        (SCRATCH / way / "d").mkdir(parents=True)
        (SCRATCH / way / "d/f").write_text("old")
        status, out, err = cluster.call("run", "-n", 2, program, "--", way, cwd=SCRATCH / way, limit=180)
        if not ((status, out) == (0, RIGHT[way]) if way in RIGHT else status == 125 and "another rank" in err):
            wrong.append(f"{way} gave {out!r} with status {status}: {err.strip()}")
verdict(not wrong, "; ".join(wrong) or "only the jobs with old answers failed")
