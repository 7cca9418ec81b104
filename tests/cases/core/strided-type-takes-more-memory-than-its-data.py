#!/usr/bin/env python3
"""Two MPI ranks have an array of 69 MiB each, and 200 MiB of memory each. One sends the other every second float, with `MPI_Type_vector`.

The job should print "0 wrong", since no exchange needs room for a copy of its data, only a few MiB.
Instead it runs out of memory as it makes the type, which takes four to eight times as much as the 34 MiB that it describes.
With CONTROL=1 the type has no gaps, and twice as much is sent."""
import os
from pathlib import Path

from rig import Cluster, build, verdict

program = build(Path(__file__).with_name("real-parts.c"))
with Cluster(nodes=2, cpus=1) as cluster:
    whole = ["--", "whole"] if os.environ.get("CONTROL") else []
    status, out, err = cluster.call("run", "-n", 2, "--memory", "200MiB", program, *whole)
verdict((status, out) == (0, "0 wrong\n"), f"the job should print '0 wrong'; its status was {status}, its output {out!r}, and its errors {err[-300:]!r}")
