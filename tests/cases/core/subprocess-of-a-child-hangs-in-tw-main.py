#!/usr/bin/env python3
"""A spawned child runs its own program as a subprocess, with another argument. As the header demands, `main` begins with `tw_main`.

The subprocess should do its step and exit with 42, as it does when a rank starts it. Instead `tw_main` takes the subprocess
for the child itself, and waits for ever for a function to run. With CONTROL=1 the rank starts the subprocess."""
import os
from pathlib import Path

from rig import Cluster, build, verdict

program = build(Path(__file__).with_name("runs-itself.c"))
with Cluster(nodes=2, cpus=1) as cluster:
    status, out, err = cluster.call("run", program, "--", "rank" if os.environ.get("CONTROL") else "child", limit=45)
verdict((status, out) == (0, "42\n"), f"the job should print 42; within 45 s its status was {status}, and its output {out + err!r}")
