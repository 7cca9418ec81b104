#!/usr/bin/env python3
"""The leader reads its stored files back, after a start and from then on to find rot, here 250 MiB at 20 MB/s. It must go on deciding and committing meanwhile."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

here = Path(__file__).resolve().parent
program = build(here / "jobs.c")
subprocess.run(["gcc", "-O2", "-shared", "-fPIC", here / "slow-reads.c", "-o", SCRATCH / "slow.so"], check=True)
with Cluster(nodes=2) as cluster:
    job = cluster.detach("--checkpoint-every", "never", program, "--", "file", 1 if "--control" in sys.argv else 250)
    if cluster.call("wait", job, limit=120)[0] != 0:
        cannot_tell("the job did not succeed")
    cluster.kill("head0")
    cluster.env["head0"] = {"LD_PRELOAD": str(SCRATCH / "slow.so")}
    cluster.start("head0")
    until(lambda: cluster.log("head0").count("leading in term") == 2, 60) or cannot_tell("the controller does not lead")
    began = time.time()
    status, _, err = cluster.call("tenant", "add", "newcomer", limit=90)
    took = time.time() - began
    verdict(status == 0 and took < 8, f"adding a tenant had status {status} after {took:.0f} s {err.strip()}")
