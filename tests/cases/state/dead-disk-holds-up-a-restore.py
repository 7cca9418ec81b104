#!/usr/bin/env python3
"""The disk under a thread's second copy takes no more writes, while its node stays up. The owner then reboots, with its disk. That is one bad disk and one crash,
so the job must finish, or `jobs` must name the node that it waits for, and the job must finish once that is forgotten.
With the argument `control`, no disk fails."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

(SCRATCH / "nap.c").write_text('#include <stdio.h>\n#include <unistd.h>\n#include <tidewater.h>\n'
                               'int main(void) { tw_checkpoint(); dprintf(1, "saved\\n"); sleep(8); return 0; }')
program, shim = build(SCRATCH / "nap.c"), SCRATCH / "sick_disk.so"
subprocess.run(["gcc", "-O2", "-shared", "-fPIC", Path(__file__).with_name("sick_disk.c"), "-o", shim], check=True)
cluster = Cluster(nodes=3)
for node in cluster.nodes:
    cluster.env[node] = {"LD_PRELOAD": str(shim), "SICK_DISK": str(cluster.folder / f"{node}.sickness")}
with cluster:
    job = cluster.detach(program)
    until(lambda: "saved" in cluster.call("logs", job)[1], 60) or cannot_tell("the job did not start")
    thread = cluster.listing("threads", job)[0]
    owner, other = thread["node"], next(it for it in thread["holders"] if it != thread["node"])
    cluster.kill(owner)
    if not sys.argv[1:]:
        (cluster.folder / f"{other}.sickness").write_text("e")
    cluster.start(owner)
    listed = until(lambda: [it for it in cluster.listing("jobs") if it["ended_at"] or f"the disk of {other}" in (it["waiting"] or "")], 45)
    if not listed:
        verdict(False, f"the bad disk is {other}'s, and the job says {cluster.listing('jobs')[0]['waiting']!r}")
    if not listed[0]["ended_at"]:
        cluster.kill(other)
        until(lambda: cluster.call("forget", other)[0] == 0, 45) or verdict(False, "the node with the bad disk could not be forgotten")
    status, _, err = cluster.call("wait", job)
    verdict(status == 0, f"the job said {listed[0]['waiting']!r}, and ended with status {status}. {err.strip()}")
