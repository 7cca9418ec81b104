#!/usr/bin/env python3
"""Four ranks print a short line every 5 ms with `printf`. As under mpirun, every line must come out whole, and not with another
rank's output in its middle. The control flushes after each line.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(pathlib.Path(__file__).with_name("printing.c"))
lines = {f"rank {rank} step {step} value {1000003 * step}" for rank in range(4) for step in range(600)}
with Cluster(nodes=2, cpus=1) as cluster:
    status, out, _ = cluster.call("run", "-n", 4, program, "--", "flush")
    if status != 0 or set(out.splitlines()) != lines:
        cannot_tell("the control failed")
    status, out, _ = cluster.call("run", "-n", 4, program)
    lost, torn = lines - set(out.splitlines()), sorted(set(out.splitlines()) - lines)
    verdict(status == 0 and not lost, f"status {status}, and {len(lost)} of {len(lines)} lines are torn {torn[-2:]}")
