#!/usr/bin/env python3
"""A job writes files that take the controller's disk more than 20 s to read: here 300 MiB at 20 MB/s, or a few GB on a hard disk. `logs` must print the line that follows them."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

here = Path(__file__).resolve().parent
program = build(here / "jobs.c")
subprocess.run(["gcc", "-O2", "-shared", "-fPIC", here / "slow-reads.c", "-o", SCRATCH / "slow.so"], check=True)
cluster = Cluster(nodes=2)
cluster.env["head0"] = {"LD_PRELOAD": str(SCRATCH / "slow.so")}
with cluster:
    job = cluster.detach("--checkpoint-every", "never", program, "--", "child", 300, "join")
    if cluster.call("wait", job, limit=120)[0] != 0:
        cannot_tell("the job did not succeed")
    began = time.time()
    status, out, err = cluster.call("logs", job, limit=80)
    verdict(status == 0 and out == "the child has closed its file\n", f"logs had status {status} after {time.time() - began:.0f} s, and printed {out!r} {err.strip()}")
