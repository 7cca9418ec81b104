#!/usr/bin/env python3
"""A single controller's machine sleeps for 15 days, just after a job has ended. Output is kept for 14 days of the cluster's uptime, so it must still be there."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *
import struct

DAYS = 15
program, library, ahead = build(Path(__file__).with_name("ordinary.c"), "-fopenmp"), SCRATCH / "time-passes.so", SCRATCH / "ahead"
subprocess.run(["gcc", "-shared", "-fPIC", Path(__file__).with_name("time-passes.c"), "-o", library, "-ldl"], check=True)
ahead.write_bytes(bytes(16))
cluster = Cluster(nodes=2)
cluster.env["head0"] = {"LD_PRELOAD": str(library), "SECONDS_AHEAD": str(ahead)}
with cluster, open(ahead, "r+b", buffering=0) as clocks:
    job = cluster.detach(program, "--", "paths")
    cluster.call("wait", job)
    before = cluster.call("logs", job)
    cluster.signal(signal.SIGSTOP, "head0")
    clocks.write(struct.pack("qq", DAYS * 86400, DAYS * 86400))
    cluster.signal(signal.SIGCONT, "head0")
    time.sleep(3)
    after = cluster.call("logs", job)
    verdict(before[0] == 0 and after == before, f"`logs` gave {before} before the sleep, and {after} after it")
