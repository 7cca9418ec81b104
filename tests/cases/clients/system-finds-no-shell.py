#!/usr/bin/env python3
"""A program calls `system` or `popen`, and its user ships the shell with `--with sh`.

PROGRAMS.md says that `system` works (N2, N15). But `sh` is shipped as /usr/bin/sh alone, and libc executes /bin/sh. So the
command is never run. Here its lines are missing, nothing is said, and the job succeeds.
CONTROL=1 writes `--with /bin/sh`.
"""
# Expected to fail.
import os

from client_rig import CONTROL, PYTHON, need, same_as_native

need(PYTHON, "/usr/bin/sh", "sort")
os.environ["PATH"] = f"/usr/bin:{os.environ['PATH']}"
code = "import os; os.system('(echo b; echo a) | sort')"
same_as_native(["--with", "/bin/sh" if CONTROL else "sh", "--with", "sort"], PYTHON, "-c", code)
