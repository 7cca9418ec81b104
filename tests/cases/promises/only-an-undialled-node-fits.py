#!/usr/bin/env python3
"""Nobody can dial the only node that is large enough for a job's thread. The job needs no mail, so it must run there."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

source = SCRATCH / "large.c"
source.write_text("volatile char table[600 << 20]; int main(void) { return table[1]; }")
program = build(source)
cluster = Cluster(nodes=3, memory="500MiB")
command = cluster.commands["node2"]
command[command.index("--memory") + 1] = "2GiB"
command += ["--advertise", f"127.0.0.1:{cluster.port + 99}"]  # Nothing listens there.
with cluster:
    until(lambda: "node2 cannot be reached" in cluster.log("head0"), 60) or cannot_tell("node2 is not shunned")
    job = cluster.detach(program)
    status = cluster.call("wait", job, limit=30)[0]
    verdict(status == 0, f"the job gave {status}; its reason is {cluster.listing('jobs')[-1]['waiting']}")
