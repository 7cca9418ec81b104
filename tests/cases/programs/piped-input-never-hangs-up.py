#!/usr/bin/env python3
"""A program polls the input that is piped into it, reads while there is POLLIN, and stops at a bare POLLHUP.

At the end of a pipe Linux gives POLLHUP alone. A job's piped input shows POLLIN for ever and never POLLHUP, so the
program spins without end.
"""
import subprocess

from as_job import CONTROL, PYTHON, write
from rig import SCRATCH, Cluster, verdict

script = write("count.py", """
import os, select
poller, count, empty_reads = select.poll(), 0, 0
poller.register(0, select.POLLIN)
while poller.poll()[0][1] & select.POLLIN:
    data = os.read(0, 4096)
    count, empty_reads = count + len(data), empty_reads + (not data)
    if empty_reads == 100000:
        raise SystemExit("POLLIN was still set after 100000 reads at the end")
print(count)
""")
if CONTROL:
    done = subprocess.run([PYTHON, script], cwd=SCRATCH, input="x" * 10000, capture_output=True, text=True, timeout=60, check=False)
    status, out, err = done.returncode, done.stdout, done.stderr
else:
    with Cluster(nodes=2, cpus=1) as cluster:
        status, out, err = cluster.call("run", "--stdin", "-", PYTHON, "--", script, input=b"x" * 10000)
verdict((status, out) == (0, "10000\n"), f"status {status}, output {out!r}, and {err.splitlines()[:1]}")
