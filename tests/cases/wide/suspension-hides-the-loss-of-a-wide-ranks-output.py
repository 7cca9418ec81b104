#!/usr/bin/env python3
# Expected to fail.
"""A cancel commits the rest of the output of a rank with --cpus, and if a lost thread's output may be missing, `run` and `wait` say so.

Such a rank saves itself, and prints 4 MiB, which the controllers store. Its node dies. The job is suspended, and then cancelled. Unless the lines
come all the same, a command must say that they may be missing. None comes, and nothing is said.

Cause: the restored copy is paused before it writes, so it has not rolled back. `ThreadIo::has_unstored_output` (protocol/src/thread_io/stop.rs) leaves out
`has_yet_to_roll_back`, so the rank is suspended with nothing to deliver. The job ends without the `Close` that would keep a lost copy's lines, or give the notice.

With CONTROL=1 the job is not suspended."""
import os

from listings import rows
from rig import SCRATCH, Cluster, build, missed, until, verdict

source = SCRATCH / "saves-and-prints.c"
source.write_text("""#include <tidewater.h>
#include <unistd.h>
int main(void) {
    tw_checkpoint();
    sleep(5);
    /* Output waits longer for its checkpoint if the heap has grown. This is never touched. */
    char *volatile heap = malloc(1000 << 20);
    for (int i = 0; i < 1 << 18; i++) printf("%15d\\n", i);
    fflush(stdout);
    sleep(600);
    return !heap;
}""")
program = build(source)
with Cluster(nodes=3, cpus=2) as cluster:
    cluster.call("tenant", "add", "lab")
    job = cluster.detach("--tenant", "lab", "--cpus", 2, program)
    is_stored = lambda: any(it["name"] == "lab" and it["storage_bytes"] >= (4 << 20) + program.stat().st_size for it in cluster.listing("tenant", "list"))
    until(is_stored, 90) or missed("the output was not stored")
    cluster.kill(rows(cluster, "threads", job)[0]["node"] or missed("the rank has no node"))
    if cluster.call("logs", job)[1]:
        missed("the output was committed before the crash")
    if not os.environ.get("CONTROL"):
        cluster.call("suspend", job, limit=120)[0] == 0 or missed("it was not suspended")
    said = cluster.call("cancel", job, limit=120)[2] + cluster.call("wait", job)[2]
    _, out, err = cluster.call("logs", job)
is_told = "may be missing" in said + err
verdict(is_told or len(out) >= 3 << 20, f"{len(out)} of {4 << 20} bytes are in the log, and the commands said {said + err!r}")
