#!/usr/bin/env python3
"""A program's child asks with `PR_SET_PDEATHSIG` to die with its parent, and searches until then. The parent succeeds after a second.

As a job the request fails with EINVAL and no notice. The child runs on, and so the job never ends.
"""
from as_job import compile_c, run
from rig import verdict

status, out, err = run([compile_c("parent-death-signal.c")], limit=40)
verdict((status, out) == (0, "done\n") or "prctl" in err, f"status {status}, output {out!r}, and notices {err!r}")
