#!/usr/bin/env python3
"""A controller restarts, and takes 50 s to read back a large input. A `run` with that input may take so much longer, but must not
fail for want of a controller while this one answers everything else.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

slow, source, data = SCRATCH / "slow.so", SCRATCH / "nothing.c", SCRATCH / "data"
subprocess.run(["cc", "-shared", "-fPIC", pathlib.Path(__file__).with_name("slow-uploads.c"), "-o", slow], check=True)
source.write_text("int main(void) { return 0; }\n")
data.write_bytes(os.urandom(100_000_000))
program, cluster = build(source), Cluster(nodes=2)
with cluster:
    if cluster.call("run", "--input", data, program)[0] != 0:
        cannot_tell("the job failed before the restart")
    cluster.kill("head0")
    cluster.env["head0"] = {"LD_PRELOAD": str(slow)}
    cluster.start("head0")
    if not until(lambda: cluster.listing("jobs"), 30):
        cannot_tell("the controller did not come back")
    status, _, err = cluster.call("run", "--input", data, program, limit=150)
    verdict(status == 0, f"status {status}, and the controller lists {len(cluster.listing('jobs'))} jobs: {err.strip()}")
