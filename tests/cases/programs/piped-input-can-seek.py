#!/usr/bin/env python3
"""What is piped into `run` must behave as a pipe, a descriptor must keep `FD_CLOEXEC`, and a joined pthread must have no CPU clock, as in a native run."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(pathlib.Path(__file__).with_name("descriptors.c"), "-pthread")
want = subprocess.check_output([program], input=b"piped\n").decode()
with Cluster(nodes=2) as cluster:
    status, got, _ = cluster.call("run", program, input=b"piped\n")
wrong = [line for line in got.splitlines() if line not in want.splitlines()]
verdict((status, got) == (0, want), f"status {status}, and the lines that differ from a native run's are {wrong}")
