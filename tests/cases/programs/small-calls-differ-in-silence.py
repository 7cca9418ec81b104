#!/usr/bin/env python3
"""Seven valid calls must get Linux's answers, or a notice. Each gets another answer in silence, and PROGRAMS.md lists none."""
from as_job import compile_c, natively, run
from rig import SCRATCH, verdict

program = compile_c("small-calls.c")
want = natively([program])[1].splitlines()
(SCRATCH / "file").unlink()
status, out, err = run([program])
wrong = [line for line in out.splitlines() if line not in want]
verdict(status == 0 and len(out.splitlines()) == len(want) and len(wrong) <= err.count("tidewater: thread 0"), f"status {status}, and these differ: {wrong}")
