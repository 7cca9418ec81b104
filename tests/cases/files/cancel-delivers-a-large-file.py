#!/usr/bin/env python3
"""A job has a large file, partly on the disks and partly in memory, and no checkpoint. Its node dies, and it is cancelled.
The whole file must be fetched, and its scratch file must leave nothing behind."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from large_files import PROGRAM, fetches_the_same, run_natively, stored_mib
from rig import Cluster, cannot_tell, until, verdict

_, folder = run_natively("stream", 60, 0)
with Cluster() as cluster:
    job = cluster.detach("--checkpoint-every", "never", PROGRAM, "--", "stream", 60, 1000)
    until(lambda: "written" in cluster.call("logs", job)[1], 60) or cannot_tell("the job did not start")
    cluster.kill(cluster.listing("threads", job)[0]["node"])
    cluster.call("cancel", job)
    status, is_same = cluster.call("wait", job)[0], fetches_the_same(cluster, job, folder)
    cluster.call("health", "--wait")
    is_tidy = until(lambda: 80 < stored_mib(cluster) < 122, 20)
    verdict(status == 130 and is_same and is_tidy, f"status {status}; the file was right: {is_same}; {stored_mib(cluster):.0f} MiB are stored")
