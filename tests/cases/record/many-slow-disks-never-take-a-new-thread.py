#!/usr/bin/env python3
# Expected to fail.
"""A bad disk may cost a job time but never stops it, and `jobs` says what a job waits for.

Each sync of eight nodes takes 4 s, as when they share a slow array of disks. A new job prints the time and exits. It must end while they are
still slow, as it does in a cluster of three. It never does, and `jobs` says that two machines must be up and have room.

Cause: `send_appends` (node/src/replicas/saves/append.rs) gives a late holder longer only if `has_prompt_holders` is false, and that takes any node that has
not been tried for a prompt one. A late holder is shunned for only 10 s, and `best_holders` then prefers it again. So the same few are tried in turn, each
for 3 s, and the others never are.

With CONTROL=1 the disks are left alone. An argument gives another number of nodes."""
import sys

from listings import job_row
from rig import SCRATCH, Cluster, build, missed, until, verdict
from stalled_syncs import may_stall, stalled

NODES, PATIENCE_S = int(sys.argv[1]) if sys.argv[1:] else 8, 120

source = SCRATCH / "tells-time.c"
source.write_text('#include <stdio.h>\n#include <time.h>\nint main(void) { printf("%ld\\n", time(0)); }')
program = build(source)
with may_stall(Cluster(nodes=NODES, memory="256MiB")) as cluster:
    cluster.call("run", program, limit=120)[0] == 0 or missed("a first job does not end with quick disks")
    with stalled(*cluster.nodes, each_s=4):
        job = cluster.call("run", "--detach", program, limit=120)[1].strip() or missed("the job was not accepted")
        has_ended = until(lambda: job_row(cluster, job)["state"] == "succeeded", PATIENCE_S)
        why = job_row(cluster, job)["waiting"]
    cluster.call("wait", job, limit=120)[0] == 0 or missed("the job does not end with quick disks either")
    verdict(has_ended, "the job ended" if has_ended else f"after {PATIENCE_S} s, which is 30 syncs, the job has not ended: {why}")
