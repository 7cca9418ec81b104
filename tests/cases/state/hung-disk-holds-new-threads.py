#!/usr/bin/env python3
"""An idle node's disk stops answering, so it cannot store a new job's program. The ranks that are placed there start elsewhere, and the job succeeds."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("saver.c"))
shim = SCRATCH / "sick_disk.so"
subprocess.run(["gcc", "-O2", "-shared", "-fPIC", Path(__file__).with_name("sick_disk.c"), "-o", shim], check=True)
cluster = Cluster(nodes=3)
sickness = cluster.folder / "sickness"
cluster.env["node2"] = {"LD_PRELOAD": str(shim), "SICK_DISK": str(sickness)}
with cluster:
    sickness.write_text("h")
    job = cluster.detach("-n", 6, program, "--", 5)
    status = cluster.call("wait", job, limit=150)[0]
    verdict(status == 0, f"the job's status is {status}, and its threads are {[(it['node'], it['state']) for it in cluster.listing('threads', job)]}")
