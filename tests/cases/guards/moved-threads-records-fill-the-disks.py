#!/usr/bin/env python3
# Expected to fail.
# Needs root.
"""A tenant's quota of memory bounds what its checkpoints take of the nodes' disks.

Under a quota of 64 MiB, 32 ranks in turn are saved with 12 MiB of mail, which they then read. After each turn the tenant moves that rank to
the other node. Their checkpoints should take no more than four times the quota on a disk, as they do if no rank is moved.

Cause: `note_saved_mail` (node/src/memory/saved_mail.rs) has stale records saved afresh, but knows only those that this node captured, and forgets
a thread that leaves. CONTROL=1 moves nothing."""
from guards_rig import CONTROL, HERE, tenant
from listings import rows
from own_limits import keep_in_memory
from rig import Cluster, build, missed, until, verdict

RANKS, MOST_MIB = 32, 256
keep_in_memory(3)
program = build(HERE / "saved-with-mail.c")
with Cluster(nodes=2, cpus=2) as cluster:
    small = tenant(cluster, "small", "--max-memory", "64MiB")
    job = cluster.detach("-n", RANKS, "--recovery", "thread", "--checkpoint-every", "never", program, "--", 700, config=small)
    for rank in range(RANKS):
        until(lambda rank=rank: len(cluster.call("logs", job)[1].split()) > rank, 60) or missed(f"rank {rank} was not saved")
        if not CONTROL:
            node = next((it["node"] for it in rows(cluster, "threads", job) if it["id"] == rank), None)
            cluster.call("move", job, "--rank", rank, "--to", next(it for it in cluster.nodes if it != node), config=small)
    cluster.kill(*cluster.nodes)
    disk_mib = max(sum(file.stat().st_blocks for file in (cluster.folder / node).rglob("heap")) >> 11 for node in cluster.nodes)
verdict(disk_mib <= MOST_MIB, f"under a quota of 64 MiB, the checkpoints of {RANKS} ranks take {disk_mib} MiB of one disk")
