#!/usr/bin/env python3
"""A job comes to recover as a whole when only some of its ranks have checkpoints, and then loses a node. Its ranks read clocks,
write files, grow, shrink and spawn. What they print, send and deliver must all be of one history."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import SCRATCH, Cluster, build, cannot_tell, until, verdict

RANKS, LINES = 4, 300
program = build(Path(__file__).with_name("young-ring.c"))
with Cluster(nodes=4) as cluster:
    cluster.call("tenant", "set", "default", "--max-memory", "400MiB")
    job = cluster.detach("-n", RANKS, "--checkpoint-every", "never", program, "--", 64 * LINES, "cms")
    until(lambda: cluster.listing("jobs")[0]["recovery"] == "job", 60) or cannot_tell("it did not come to recover as a whole")
    unsaved = [it["node"] for it in cluster.listing("threads", job) if it["checkpoint_age_s"] is None]
    if not unsaved:
        cannot_tell("every rank has a checkpoint")
    cluster.kill(unsaved[0])
    cluster.start(unsaved[0])
    status, _, err = cluster.call("wait", job, limit=240)
    if status != 0 or cluster.call("fetch", job)[0] != 0:
        verdict(False, f"status {status}: {err!r}")
    rows = [line.split() for line in cluster.call("logs", job)[1].splitlines()]
ranks = [[row for row in rows if row[0] == str(rank)] for rank in range(RANKS)]
for rank, own in enumerate(ranks):
    sent = [row[3] for row in own]
    if len(own) != LINES or [row[2] for row in own] != ["0", *sent[:-1]]:
        verdict(False, f"rank {rank}'s {len(own)} lines are not one whole history")
    if sent != [row[4] for row in ranks[(rank + 1) % RANKS]]:
        verdict(False, f"what rank {rank} sent is not what arrived")
    if own != [line.split() for line in (SCRATCH / str(rank)).read_text().splitlines()]:
        verdict(False, f"rank {rank}'s file differs from its output")
verdict(True, f"{len(unsaved)} ranks had no checkpoint, and all was of one history")
