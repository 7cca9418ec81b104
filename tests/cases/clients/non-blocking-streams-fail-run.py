#!/usr/bin/env python3
"""`run` shares its streams with a process that has made them non-blocking, as ssh and Node.js do. Its input comes late, and its reader is slow.

It must wait for both, and pass on every byte.
"""
import os
import select
import subprocess
import time

from rig import BIN, SCRATCH, Cluster, until, verdict

TEXT = b"a line\n" * 100_000
(its_input, feed), (drain, its_output) = os.pipe(), os.pipe()
for end in its_input, its_output:
    os.set_blocking(end, False)
with Cluster(nodes=2) as cluster:
    run = subprocess.Popen([BIN, "run", "--stdin", "-", "cat"], stdin=its_input, stdout=its_output, cwd=SCRATCH, env=os.environ | {"TIDEWATER_CONFIG": str(cluster.config)})
    os.close(its_input)
    time.sleep(1)
    subprocess.run(["cat"], input=TEXT, stdout=feed, check=False)
    os.close(feed)
    until(lambda: run.poll() is not None or not select.select([], [its_output], [], 0)[1], 60)
    time.sleep(1)
    os.close(its_output)
    with open(drain, "rb") as reader:
        got = reader.read()
    status = run.wait()
verdict((status, got) == (0, TEXT), f"run gave {status}, and {len(got)} of {len(TEXT)} bytes")
