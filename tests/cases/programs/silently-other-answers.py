#!/usr/bin/env python3
"""The time that `select` leaves, the peak of memory, a pthread's own CPU time, a named time zone and `/dev/fd` must be as in
a native run. For the last two, a line on standard error that says what is missing will do.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program, wrong = build(pathlib.Path(__file__).with_name("silent.c")), []
with Cluster(nodes=2, cpus=1) as cluster:
    for fact in ("time-left", "peak-memory", "own-cpu-time", "time-zone", "descriptor-by-name"):
        want = subprocess.check_output([program, fact], text=True)
        status, got, err = cluster.call("run", program, "--", fact)
        is_explained = fact in ("time-zone", "descriptor-by-name") and "tidewater: thread 0" in err
        if (status, got) != (0, want) and not is_explained:
            wrong.append(f"`{fact}` is {got.strip()} and not {want.strip()}")
    verdict(not wrong, "; ".join(wrong) or "all are as in a native run")
