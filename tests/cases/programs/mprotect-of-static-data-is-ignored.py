#!/usr/bin/env python3
"""A static program write-protects a global table, and copies the pages that then fault, as an incremental saver or collector does.

As a job, `mprotect(PROT_READ)` on the program's own data returns 0 and does nothing. No write is noticed, and the copy
is stale, with status 0 and no notice.
"""
from as_job import compile_c, run
from rig import verdict

status, out, err = run([compile_c("dirty-pages.c", "-fPIE", "-static-pie")])
verdict((status, out) == (0, "8\n"), f"status {status}; the copy has {out.strip()} of 8 writes, with the notices {err!r}")
