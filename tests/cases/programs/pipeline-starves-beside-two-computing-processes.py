#!/usr/bin/env python3
"""A script starts two searches in the background, pipes 7 MB through `md5sum` under `timeout 90`, and then ends the searches.

On one core of Linux the pipeline takes a tenth of a second. As a job, it gets one turn of 64 KiB for each turn of both
searches, and theirs grow by a quarter each time, up to five minutes. So it would take many hours, and `timeout` kills it.
PROGRAMS.md allows such turns only "if the others only compute too".
"""
import os

from as_job import CONTROL, run, shipping
from rig import verdict

SCRIPT = """
for seed in 1 2; do
    (x=$seed; while :; do x=$(((x * 31 + 7) % 1000003)); done) &
    searches+=($!)
done
timeout 90 seq 1000000 | md5sum
echo $SECONDS
kill ${searches[@]}
"""
if CONTROL:
    os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])
status, out, err = run(["bash", "-c", SCRIPT], shipping("timeout", "seq", "md5sum"), limit=150)
verdict(status == 0 and out.startswith("8a7095c1c23bfadc311fe6b16d950582"),
        "the pipeline had not ended after 150 s" if status is None else f"status {status}; the sum and the seconds taken are {out.split()}")
