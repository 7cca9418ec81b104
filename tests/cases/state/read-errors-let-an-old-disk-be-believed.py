#!/usr/bin/env python3
# Expected to fail.
"""A node that comes back with an old disk catches up before it answers, and a copy whose reads fail counts again once they work.

One holder of a suspended job comes back with an old disk, while the other's reads fail for a moment. That one's copy is sound, and a wait would find it.
But the old copy is believed alone, so the job goes back behind checkpoints that had returned, and fails.

`decide` in protocol/src/recovery.rs counts an unreadable copy as the one allowed lost disk, and not as silent. CONTROL=1 leaves the read errors out.
"""

import os
import signal
import subprocess
from pathlib import Path

from listings import job_row
from rig import SCRATCH, Cluster, build, cannot_tell, missed, until, verdict

(SCRATCH / "saves.c").write_text(r"""
#include <stdio.h>
#include <tidewater.h>
#include <time.h>
#include <unistd.h>
int main(void) {
    for (struct timespec now;; usleep(100000)) clock_gettime(CLOCK_REALTIME, &now), tw_checkpoint(), dprintf(1, "%ld\n", now.tv_nsec);
}""")
program, shim = build(SCRATCH / "saves.c"), SCRATCH / "failing-reads.so"
source = Path(__file__).with_name("failing-reads.c")
subprocess.run(["gcc", "-O2", "-shared", "-fPIC", source, "-o", shim], check=True)
cluster, flag = Cluster(nodes=2), SCRATCH / "reads-fail"
cluster.env["node0"] = {"LD_PRELOAD": str(shim), "FAILING_READS": str(flag)}
disk, old_disk = cluster.folder / "node1", cluster.folder / "old"


def lines():
    return cluster.call("logs", job)[1].count("\n")


def has_failed():
    return job_row(cluster, job)["state"] == "failed"


with cluster:
    job = cluster.detach(program)
    until(lambda: lines() > 2, 120) or cannot_tell("the job did not start")
    cluster.signal(signal.SIGSTOP, "node1")
    subprocess.run(["cp", "-a", "--sparse=always", disk, old_disk], check=True)
    cluster.signal(signal.SIGCONT, "node1")
    count = lines()
    until(lambda: lines() > count + 10, 120) or missed("the job did not go on")
    cluster.call("suspend", job, limit=120)[0] == 0 or missed("it was not suspended")
    count = lines()
    cluster.kill("node1")
    cluster.wipe("node1")
    old_disk.rename(disk)
    if not os.environ.get("CONTROL"):
        flag.touch()
    cluster.start("node1")
    until(lambda: cluster.log("node1").count("joined as") > 1, 120) or missed("no join")
    cluster.call("resume", job)
    if flag.exists():
        until(
            lambda: "a checkpoint on this disk" in cluster.log("node0"), 120
        ) or missed("no read failed")
        # A restore that waits for the sound copy waits this out.
        until(has_failed, 20)
        flag.unlink()
    until(lambda: has_failed() or lines() > count + 5, 120) or verdict(
        False, "the job stands still"
    )
    if has_failed():
        verdict(False, cluster.call("wait", job)[2].strip())
    verdict(True, "the job went on from its newest checkpoint")
