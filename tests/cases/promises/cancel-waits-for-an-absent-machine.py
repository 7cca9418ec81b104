#!/usr/bin/env python3
"""One machine of two is down, and a job with an unsaved file is cancelled once. It should end with its file. It waits for a second machine to checkpoint to."""
# Expected to fail.
from pathlib import Path

from held_disks import fetches_whole, start
from rig import Cluster, build, verdict

with Cluster(nodes=2) as cluster:
    job, _, other = start(cluster, build(Path(__file__).with_name("large-result.c")), "never")
    cluster.kill(other)
    cluster.call("cancel", job, limit=45)[0] is None and verdict(False, "the job is still ending after 45 s")
    verdict(*fetches_whole(cluster, job))
