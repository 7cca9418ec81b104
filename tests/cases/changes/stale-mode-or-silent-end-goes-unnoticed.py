#!/usr/bin/env python3
"""A rank gets an old answer about one of your files, with status 0, if another has changed only its `mode`, or if it learns of a
change only by hearing that the other has `ended`. A `chmod` does not tick the logical clock, and a rank's end carries no note of it.
It does too if it should `list` a folder from which the other has removed the file, since a listing counts as no use."""
# Expected to fail.
from pathlib import Path

from rig import SCRATCH, Cluster, build, missed, verdict

program, wrong = build(Path(__file__).with_name("stale.c")), []
with Cluster(nodes=2, cpus=1) as cluster:
    for way, native in {"mode": "600", "ended": "newer", "list": "0"}.items():
        (SCRATCH / way / "d").mkdir(parents=True)
        (SCRATCH / way / "d/f").write_text("old")
        (SCRATCH / way / "d/f").chmod(0o644)
        status, out, err = cluster.call("run", "-n", 2, program, "--", way, cwd=SCRATCH / way)
        if status not in (0, 125):
            missed(f"{way}: status {status}: {err}")
        if status == 0 and out != native:
            wrong.append(f"{way} gave {out!r} for {native!r}")
verdict(not wrong, f"with status 0, {'; '.join(wrong)}" if wrong else "no job succeeded with an old answer")
