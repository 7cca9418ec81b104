#!/usr/bin/env python3
"""The disk under the second copy of a sleeping thread dies, while its node stays up. `health` must not say that a machine may be lost until the copy has been
made again elsewhere. If it does say so, the owner's machine is replaced, and the job must still finish. With the argument `control`, no disk dies."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

(SCRATCH / "nap.c").write_text('#include <stdio.h>\n#include <unistd.h>\n#include <tidewater.h>\n'
                               'int main(void) { tw_checkpoint(); dprintf(1, "saved\\n"); sleep(30); return 0; }')
program = build(SCRATCH / "nap.c")
shim = SCRATCH / "sick_disk.so"
subprocess.run(["gcc", "-O2", "-shared", "-fPIC", Path(__file__).resolve().parent.parent / "state/sick_disk.c", "-o", shim], check=True)
cluster = Cluster(nodes=3)
for node in cluster.nodes:
    cluster.env[node] = {"LD_PRELOAD": str(shim), "SICK_DISK": str(cluster.folder / f"{node}.sickness")}
with cluster:
    job = cluster.detach("--checkpoint-every", "never", program)
    until(lambda: "saved" in cluster.call("logs", job)[1], 60) or cannot_tell("the job did not start")
    cluster.call("health", "--wait")
    thread = cluster.listing("threads", job)[0]
    owner, other = thread["node"], next(it for it in thread["holders"] if it != thread["node"])
    if not sys.argv[1:]:
        (cluster.folder / f"{other}.sickness").write_text("e")
    time.sleep(12)
    if cluster.call("health", "--wait", limit=10)[0] != 0:
        verdict(True, "`health` did not say that a machine may be lost")
    holders = cluster.listing("threads", job)[0]["holders"]
    cluster.kill(owner)
    cluster.wipe(owner)
    cluster.start(owner)
    status, _, err = cluster.call("wait", job, limit=60)
    verdict(status == 0, f"`health` had status 0 with copies on {holders}; {owner} was replaced, and the job had status {status}. {err.strip()}")
