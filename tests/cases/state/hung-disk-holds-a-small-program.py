#!/usr/bin/env python3
"""As hung-disk-holds-new-threads.py, but the job saves nothing, so the only write that hangs is the last one of its small program.
The node must notice that too, and the ranks must start elsewhere."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

(SCRATCH / "empty.c").write_text("int main(void) { return 0; }")
program = build(SCRATCH / "empty.c")
shim = SCRATCH / "sick_disk.so"
subprocess.run(["gcc", "-O2", "-shared", "-fPIC", Path(__file__).with_name("sick_disk.c"), "-o", shim], check=True)
cluster = Cluster(nodes=3)
sickness = cluster.folder / "sickness"
cluster.env["node2"] = {"LD_PRELOAD": str(shim), "SICK_DISK": str(sickness)}
with cluster:
    sickness.write_text("h")
    job = cluster.detach("-n", 6, "--checkpoint-every", "never", program)
    status = cluster.call("wait", job, limit=90)[0]
    verdict(status == 0, f"the job's status is {status}, and its threads are {[(it['node'], it['state']) for it in cluster.listing('threads', job)]}")
