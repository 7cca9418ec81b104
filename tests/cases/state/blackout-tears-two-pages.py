#!/usr/bin/env python3
"""Power fails while both holders write a batch of two pages, and leaves garbage in both pages on both disks. That batch was never
confirmed, so the job must go on from what was."""
from journal_pages import PAGE, end_of_batches, spoil, start_stamp
from rig import Cluster, verdict

with Cluster(nodes=2) as cluster:
    job = start_stamp(cluster)
    cluster.kill(*cluster.nodes)
    for node in cluster.nodes:
        journal = cluster.folder / node / "chains/journal"
        spoil(journal, end_of_batches(journal), 2 * PAGE)
    cluster.start(*cluster.nodes)
    status, _, err = cluster.call("wait", job)
    lines = cluster.call("logs", job)[1].split()
    verdict(status == 0 and lines == lines[:1] * 2, f"the job had status {status}, and printed {lines}. {err.strip()}")
