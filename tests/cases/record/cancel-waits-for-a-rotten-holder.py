#!/usr/bin/env python3
# Expected to fail.
"""An ending job waits for a suspended rank's output only while its restore needs only time, and otherwise for 10 s.

A job without files is suspended, with all its output shown. One holder of its checkpoint goes down, and the other's copy rots.
The job is resumed, and its restore finds the rot. It is then cancelled, and must end. It waits on, and `jobs` says only that it is being restored.

Cause: `is_resumption_coming` (controller/src/state/stopping.rs) takes a holder that has not restarted for one that can serve alone, though
the restore has found its copy corrupt. So the timer begins again at every tick. If a scrub finds the rot before the resume, the job ends.

With CONTROL=1 the second holder goes down too, so that the restore cannot come either."""
import os

from listings import job_row, rows
from rig import SCRATCH, Cluster, build, missed, until, verdict

PATIENCE_S = 60

source = SCRATCH / "saved-noise.c"
source.write_text("""#include <tidewater.h>
#include <unistd.h>
int noise[1 << 20];
int main(void) {
    for (int i = 0; i < 1 << 20; i++) noise[i] = rand();
    tw_checkpoint();
    dprintf(1, "saved\\n");
    for (;;) sleep(600);
}""")
program = build(source)
with Cluster(nodes=2, memory="256MiB") as cluster:
    job = cluster.detach(program)
    until(lambda: cluster.call("logs", job)[1], 90) or missed("it did not start")
    first, second = cluster.nodes
    cluster.call("suspend", job, limit=120)[0] == 0 or missed("it was not suspended")
    cluster.kill(first)
    until(lambda: any(it["state"] == "down" for it in rows(cluster, "nodes")), 90) or missed("the node is not down")
    if os.environ.get("CONTROL"):
        cluster.kill(second)
    else:
        heap = cluster.folder / second / "chains" / "heap"
        with heap.open("r+b") as file:
            for at in range(0, heap.stat().st_size, 4096):
                os.pwrite(file.fileno(), b"rot!", at)
    cluster.call("resume", job, limit=5)
    until(lambda: os.environ.get("CONTROL") or "is corrupt" in cluster.log(second), 90) or missed("the rot was not found")
    cluster.call("cancel", job, limit=2)
    has_ended = until(lambda: job_row(cluster, job)["ended_at"], PATIENCE_S)
    last = job_row(cluster, job)
    verdict(has_ended, f"after its cancel it is {last['state']}: {last['waiting']}")
