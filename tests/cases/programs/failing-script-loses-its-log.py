#!/usr/bin/env python3
"""A script logs through `exec > >(tee run.log) 2>&1`, as batch scripts often do. A step fails, and it prints why and exits with 3.

Natively both the output and run.log end with that line. As a job `tee` is ended before it has had a turn, so the line
that says what went wrong is lost from both, and nothing says so. With `exit 0` the job keeps it.
"""
from as_job import run, shipping
from rig import SCRATCH, verdict

SCRIPT = """
exec > >(tee run.log) 2>&1
echo started
sleep 1
echo "sample 17 is corrupt"
exit 3
"""
WANT = "started\nsample 17 is corrupt\n"
status, out, err = run(["bash", "-c", SCRIPT], shipping("tee", "sleep"))
log = (SCRATCH / "run.log").read_text() if (SCRATCH / "run.log").exists() else None
verdict((status, out, log) == (3, WANT, WANT), f"status {status}, output {out!r}, run.log {log!r}, and {err!r}")
