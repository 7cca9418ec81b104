#!/usr/bin/env python3
"""A log leaves a replica that does not sync it within 3 s, if it has a quicker one to go to.

Two disks of three stall together for 22 s, as shared storage does, and are then as quick as ever. Next the one that holds a thread's log hangs.
The thread should go on with the other.

Cause: a holder that had answered late kept its longer time, however many prompt answers followed. CONTROL=1 leaves the first stall out."""

import time

from listings import rows
from rig import SCRATCH, Cluster, build, cannot_tell, missed, until, verdict
from stalled_syncs import may_stall, stalled

source = SCRATCH / "tells-times.c"
source.write_text(
    "#include <stdio.h>\n#include <time.h>\n#include <unistd.h>\n"
    'int main(void) { for (;; usleep(100000)) dprintf(1, "%ld\\n", time(0)); }'
)
program, cluster = build(source), may_stall(Cluster(nodes=3, memory="200MiB"))
# Only this node has room for the threads.
cluster.commands["node0"][-1] = "1GiB"
with cluster:
    job = cluster.detach("--reserve", "250MiB", program)

    def prints_a_time_after(moment):
        return int((cluster.call("logs", job)[1].split() or [0])[-1]) > moment

    until(lambda: prints_a_time_after(0), 120) or cannot_tell("the job did not start")
    with stalled("node1", "node2"):
        # A new thread tries both disks, for the length of the fault.
        cluster.detach("--reserve", "250MiB", program)
        time.sleep(22)
    # A disk that has failed a log is avoided for 10 s.
    ended = time.time()
    until(lambda: prints_a_time_after(ended + 12), 120) or missed(
        "the thread did not go on after the stall"
    )
    holder = next(
        it for it in rows(cluster, "threads", job)[0]["holders"] if it != "node0"
    )
    (SCRATCH / f"stall-{holder}").write_bytes(bytes(600_000))
    began = time.time()
    until(lambda: prints_a_time_after(began + 1), 120)
    verdict(
        "the disk has not answered" not in cluster.log(holder),
        f"the thread stood still for {time.time() - began:.0f} s, beside a sound disk",
    )
