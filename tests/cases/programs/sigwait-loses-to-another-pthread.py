#!/usr/bin/env python3
"""A program's first OS thread blocks SIGCHLD and waits for it with `sigtimedwait`. A library's idle thread has not blocked it.

Linux gives the signal to the first thread, which waits for it. A job picks the idle one, which ignores it, so the wait
times out, or never ends if it has no timeout.
"""
from as_job import PYTHON, run, write
from rig import verdict

script = write("supervise.py", """
import signal, subprocess, threading, time
threading.Thread(target=time.sleep, args=(100,), daemon=True).start()
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGCHLD])
child = subprocess.Popen(["sleep", "1"])
print("ended" if signal.sigtimedwait([signal.SIGCHLD], 15) else "timed out")
""")
status, out, err = run([PYTHON, script], ["--with", "sleep"])
verdict((status, out) == (0, "ended\n"), f"status {status}, and a child of one second {out.strip()}")
