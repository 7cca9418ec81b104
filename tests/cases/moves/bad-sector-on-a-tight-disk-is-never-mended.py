#!/usr/bin/env python3
# Needs root.
"""A copy that cannot be read is replaced (docs/ARCHITECTURE.md), so that any one machine may be lost again.

One sector of a checkpoint goes bad, on a disk that has room for that checkpoint once but not twice. The copy must be written afresh,
and the job must then outlive the other disk. The job is suspended. With RUNNING=1 it goes on, and all its checkpoints stop,
since the full one that the bad copy needs is sent to the sound holder too, which has no room for it.

CONTROL=1 has disks with room for both."""
import os
import subprocess
from pathlib import Path

import rig
from rig import SCRATCH, build, missed, until, verdict
from tight_disks import TightCluster

RUNNING, MOST_REFUSALS = bool(os.environ.get("RUNNING")), 2
(SCRATCH / "steps.c").write_text(r"""
#include <unistd.h>
#include <tidewater.h>

char *heap;

int main(void) {
    heap = memset(malloc(48 << 20), 1, 48 << 20);
    for (;;) heap[0]++, tw_checkpoint(), puts("saved"), fflush(stdout), usleep(300000);
}
""")
shim, flag = SCRATCH / "failing-reads.so", SCRATCH / "fails"
subprocess.run(["gcc", "-O2", "-shared", "-fPIC", Path(rig.__file__).parent / "state/failing-reads.c", "-o", shim], check=True)
cluster = TightCluster(200 if os.environ.get("CONTROL") else 80, nodes=2)
cluster.env["node1"] = {"LD_PRELOAD": str(shim), "FAILING_READS": str(flag)}


def saves():
    return cluster.call("logs", job)[1].count("saved")


def refusals():
    return sum(cluster.log(it).count("No space left") for it in cluster.commands)


with cluster:
    job = cluster.detach(build(SCRATCH / "steps.c"))
    until(saves, 60) or missed("the job took no checkpoint")
    RUNNING or cluster.call("suspend", job)[0] == 0 or missed("the job was not suspended")
    flag.write_text("one page")
    until(lambda: "a checkpoint on this disk" in cluster.log("node1"), 120) or missed("the sector was not read")
    before = saves()

    def is_mended():
        has_saved = not RUNNING or saves() > before + 10
        return has_saved and (SCRATCH / "fails.written").exists() and cluster.call("health")[0] == 0

    until(lambda: refusals() >= MOST_REFUSALS or is_mended(), 120)
    state = "mended" if until(is_mended, 20) else f"not mended after {refusals()} refusals for room, with {cluster.free_mib()} MiB free"
    RUNNING and state != "mended" and verdict(False, f"the copy was {state}, and the job took {saves() - before} more checkpoints")
    cluster.kill("node0")
    cluster.start("node0")
    before = saves()
    cluster.call("resume", job)
    until(lambda: saves() > before + 3 or cluster.listing("jobs")[0]["ended_at"], 40)
    verdict(saves() > before + 3, f"the copy was {state}; once the other disk was lost, the job was {cluster.listing('jobs')[0]['state']}: {cluster.listing('jobs')[0]['waiting']}")
