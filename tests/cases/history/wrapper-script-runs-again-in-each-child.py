#!/usr/bin/env python3
"""A wrapper script prints a line, runs one program that spawns four threads, and writes a report. That should happen once,
or else the spawn should be refused. Instead every child runs the wrapper too. The line is printed five times, and four more reports
arrive, which lack the answer. The status is 0."""
import os
from pathlib import Path

from rig import SCRATCH, Cluster, build, verdict

build(Path(__file__).with_name("powers.c"), "-DPOWER=2")
command = "echo 30" if os.environ.get("CONTROL") else "./powers"
with Cluster(nodes=2, cpus=1) as cluster:
    status, out, err = cluster.call("run", "--input", "powers", "--output-dir", "got", "bash", "--", "-ec", f'echo start; sum=$({command}); echo "sum $sum" > report')
reports = sorted(path.read_text() for path in SCRATCH.glob("got/*"))
verdict(out == "start\n" and (status, reports) == (0, ["sum 30\n"]), f"the job ended with {status}, printed {out.split()} and wrote {reports}")
