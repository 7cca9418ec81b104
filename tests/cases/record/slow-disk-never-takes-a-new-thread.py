#!/usr/bin/env python3
"""A bad disk may cost a job time but never stops it, and `jobs` says what a job waits for.

Each sync of one node of two takes 4 s. That disk works, and a job that was already running goes on taking checkpoints on it. A new job prints the
time and exits. It must end while the disk is still slow.

`send_appends` in node/src/replicas/saves/append.rs always gave an append of a log up after 3 s. A thread with holders then took a checkpoint, which has no
such limit. One that had none yet repeated the append without end. CONTROL=1 leaves the disk alone.
"""
from pathlib import Path

from listings import job_row
from rig import SCRATCH, Cluster, build, cannot_tell, missed, until, verdict
from stalled_syncs import may_stall, stalled

source = SCRATCH / "tells-time.c"
source.write_text('#include <stdio.h>\n#include <time.h>\nint main(void) { printf("%ld\\n", time(0)); }')
tells_time, counts = build(source), build(Path(__file__).with_name("counts-and-saves.c"))
cluster = may_stall(Cluster(nodes=2, memory="600MiB"))
# No thread fits there, as on a node that is full. A node waits for its own disk without limit.
cluster.commands["node1"][-1] = "200MiB"
with cluster:
    old = cluster.detach("--reserve", "200MiB", counts)
    until(lambda: cluster.call("logs", old)[1], 120) or cannot_tell("the first job did not start")
    with stalled("node1", each_s=4):
        new, printed = cluster.detach("--reserve", "200MiB", tells_time), cluster.call("logs", old)[1]
        has_ended = until(lambda: job_row(cluster, new)["state"] == "succeeded", 120)
        why, lines = job_row(cluster, new)["waiting"], cluster.call("logs", old)[1][len(printed):].count("\n")
    cluster.call("wait", new)[0] == 0 or missed("the job does not end with a quick disk either")
    verdict(has_ended, "the job ended" if has_ended else f"in 120 s the old job printed {lines} lines, and the new one did not end: {why}")
