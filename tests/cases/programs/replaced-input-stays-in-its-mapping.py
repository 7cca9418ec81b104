#!/usr/bin/env python3
"""A program maps a file of its user's through a read-only descriptor, and then truncates the file and writes it anew. The mapping must show that.
If the file is too large to copy, the job must fail before it reads the old bytes, and say why."""
from mapped_input import run_both
from rig import verdict

outcomes = run_both("shared truncated", "private truncated", "large shared unmapped truncated", "large shared truncated")
_, (status, out, err) = outcomes.pop("large shared truncated")
wrong = {way: job for way, (native, job) in outcomes.items() if job[:2] != native[:2]}
verdict(not wrong and status == 1 and len(out) < 2 and "truncates" in err, f"{wrong} differ, and a large file gave {status}, {out!r} and {err!r}")
