#!/usr/bin/env python3
# Expected to fail.
"""A bad disk fails no job, and a job that fits its quota is not refused memory: a fault may cost time, and nothing else.

Under a quota of 100 MiB, rank 0 sends 48 MiB and then allocates 80. Rank 1 takes a checkpoint, and receives the mail. With no fault that
works. If one node's syncs stall for about 15 s, rank 1 waits in its checkpoint, rank 0 gets ENOMEM, and the job fails.

An allocation waits 5 s for unreceived mail (`Room::transient_bytes` in node/src/memory/mail_room.rs), and longer only if the job is set back.
`State::sample_jobs` in controller/src/state/setbacks.rs counts silent nodes, restores and suspensions as that, but none of the other waits for
the cluster that `held_up_jobs` knows of, such as one for a checkpoint. CONTROL=1 leaves the disk alone.
"""
from pathlib import Path

from rig import Cluster, build, missed, until, verdict
from stalled_syncs import may_stall, stalled

run = ["-n", 2, "--recovery", "thread", build(Path(__file__).with_name("saves-first.c"))]
with may_stall(Cluster(nodes=2)) as cluster:
    cluster.call("tenant", "set", "default", "--max-memory", "100MiB")
    if (first := cluster.call("run", *run))[:2] != (0, "done\n"):
        missed(f"the job does not succeed with no fault: {first}")
    job = cluster.detach(*run)
    until(lambda: [it["state"] for it in cluster.listing("threads", job)] == ["running"] * 2, 30) or missed("the ranks were not seen to start")
    with stalled("node1"):
        cluster.call("wait", job, limit=18)
    status = cluster.call("wait", job)[0]
    _, out, err = cluster.call("logs", job)
    if status is None:
        missed("the job did not end")
    verdict((status, out) == (0, "done\n"), f"the job had status {status}, and printed {out!r}. {' '.join(err.split())}")
