#!/usr/bin/env python3
"""A C program waits up to 4 s for a message. Once a second, its handler for SIGALRM looks for a message on another port, without waiting.

The receive should time out after about 4 s. Instead it never does.
With CONTROL=1 the handler does not look for a message."""
import os
from pathlib import Path

from rig import Cluster, build, verdict

program = build(Path(__file__).with_name("interrupted-receives.c"))
with Cluster(nodes=2, cpus=1) as cluster:
    for way in ["tick"] if os.environ.get("CONTROL") else ["poll", "jump-from-a-receive"]:
        status, out, err = cluster.call("run", program, "--", way, limit=30)
        if not (status == 0 and 3.9 < float(out) < 10):
            verdict(False, f"the receive should take 4 s; within 30 s the status of {way} was {status}, and its output {out + err!r}")
verdict(True, "each receive took 4 s")
