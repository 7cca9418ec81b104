#!/usr/bin/env python3
"""A thread confirms checkpoints while the controller is paused, within its lease. Then every machine loses power, and one holder comes back with its disk as it was
when the pause began. `forget` should refuse the other, which has the last copy of those checkpoints."""
# Expected to fail.
import shutil
import signal
import subprocess
import time

from rig import SCRATCH, Cluster, build, cannot_tell, until, verdict

(SCRATCH / "quiet.c").write_text("#include <unistd.h>\n#include <tidewater.h>\nint main(void) { for (;;) tw_checkpoint(), usleep(100000); }")
program = build(SCRATCH / "quiet.c")
with Cluster(nodes=2) as cluster:
    job = cluster.detach(program)
    until(lambda: any(it["holders"] for it in cluster.listing("threads", job)), 60) or cannot_tell("the job did not start")
    cluster.signal(signal.SIGSTOP, "head0", "node0")
    subprocess.run(["cp", "-a", cluster.folder / "node0", cluster.folder / "old"], check=True)
    cluster.signal(signal.SIGCONT, "node0")
    time.sleep(1.5)
    cluster.kill(*cluster.commands)
    cluster.wipe("node0")
    shutil.move(cluster.folder / "old", cluster.folder / "node0")
    cluster.start("head0", "node0")
    until(lambda: [it["pid"] for it in cluster.listing("nodes") if it["state"] == "up"] == [cluster.running["node0"].pid], 60) or cannot_tell("no restart")
    status = cluster.call("forget", "node1")[0]
    verdict(status != 0, f"`forget` had status {status}")
