#!/usr/bin/env python3
"""A handler of SIGSEGV tells a write to a protected page from a real crash by REG_TRAPNO and REG_ERR in its context.

Linux gives 14 and the bit for a write. A job gives zeros, so the program takes its own write barrier for a crash.
"""
from as_job import compile_c, run
from rig import verdict

status, out, err = run([compile_c("dirty-pages.c"), "ask-the-frame"])
verdict((status, out) == (0, "8\n"), f"status {status}, and output {out!r}")
