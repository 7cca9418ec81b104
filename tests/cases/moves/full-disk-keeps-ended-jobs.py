#!/usr/bin/env python3
# Needs root.
"""`rm` frees a job's storage at once, bad disks fail no job, and a full disk can still forget threads and free their space.

Most of each node's disk holds one job's checkpoint, and another file takes the rest. The operator cancels and removes every job, the small ones first.
The checkpoint's room must come back, or no later job can checkpoint, or print after it has read the clock.

Appends use the journal up to its `RESERVE` (crates/storage/src/ledger.rs), which is 32 batches. Each job that ends takes one or two of those, even
if it has nothing in the store. After that `State::apply` marks the journal broken. What was forgotten used to be kept until a write succeeded.
Only a new journal can take one, and `replace_journal` needs over 2 MiB of that very room.

With CONTROL=1 the large job is cancelled first."""
import os
import subprocess
import time
from pathlib import Path

from rig import build, cannot_tell, missed, until, verdict
from tight_disks import TightCluster

DISK_MIB, HEAP_MIB, SMALL_JOBS = 64, 40, 40

program = build(Path(__file__).with_name("clock-ticker.c"))
with TightCluster(DISK_MIB, nodes=2, cpus=1) as cluster:
    listed = lambda job: next((it for it in cluster.listing("jobs") if it["id"] == job), {})
    small = [cluster.detach("-n", 2, "--recovery", "thread", "--checkpoint-every", "never", program) for _ in range(SMALL_JOBS)]
    large = cluster.detach(program, "--", HEAP_MIB)
    until(lambda: cluster.call("logs", large)[1], 120) or cannot_tell("the large job did not start")
    for node in cluster.nodes:
        with open(f"{cluster.disk(node)}/other-file", "wb") as other:
            subprocess.run(["cat", "/dev/zero"], stdout=other, stderr=subprocess.DEVNULL, check=False)
    until(lambda: "cannot be checkpointed" in (listed(large).get("waiting") or ""), 120) or missed("the journals did not fill")

    for job in [large, *small] if os.environ.get("CONTROL") else [*small, large]:
        cluster.call("cancel", "--force", job)
        until(lambda job=job: listed(job).get("ended_at"), 60) or missed(f"a job was not cancelled: {listed(job)}")
        time.sleep(0.2)  # The nodes should hear of each by itself.
    for job in [large, *small]:
        cluster.call("rm", job)
    not cluster.listing("jobs") or missed("the jobs were not removed")

    refusals, new = cluster.refusals(), cluster.detach(program, "--", 1)
    has_printed = lambda: cluster.call("logs", new)[1]
    until(lambda: has_printed() or cluster.refusals() > refusals + 200, 120) or missed(f"the new job is {listed(new)}")
    verdict(has_printed(), f"with every other job removed, disks of {DISK_MIB} MiB that held a checkpoint of {HEAP_MIB} MiB have {cluster.free_mib()} MiB "
                           f"free, and a new job of 1 MiB waits for {listed(new).get('waiting')!r}")
