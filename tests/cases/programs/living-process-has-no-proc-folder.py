#!/usr/bin/env python3
"""A script waits for a background step with `while [ -d /proc/$pid ]`, and then reads what the step wrote.

`/proc/PID/stat` exists in a job, but its folder does not, so the living process looks dead. The script goes on at once
with a partial file, with status 0 and no notice.
"""
from as_job import run, shipping
from rig import verdict

SCRIPT = """
: > parts
(for part in 1 2 3; do sleep 1; echo $part >> parts; done) &
step=$!
while [ -d /proc/$step ]; do sleep 0.2; done
wc -l < parts
wait
"""
status, out, err = run(["bash", "-c", SCRIPT], shipping("sleep", "wc"))
verdict((status, out) == (0, "3\n"), f"status {status}; it counted {out.strip()} of 3 parts, with the notices {err!r}")
