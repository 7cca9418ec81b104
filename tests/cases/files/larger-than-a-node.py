#!/usr/bin/env python3
# Writes gigabytes.
"""On nodes of 200 MiB, a job writes a scratch file and a result of 300 MiB each, and reads both back. The result must be
delivered, lie on two disks and count as storage until the job is removed. The scratch file must leave nothing behind."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from large_files import PROGRAM, fetches_the_same, run_natively, stored_mib
from rig import Cluster, until, verdict

right, folder = run_natively("stream", 300, 0)
with Cluster(nodes=2, memory="200MiB") as cluster:
    job = cluster.detach(PROGRAM, "--", "stream", 300, 0)
    status, (_, out, err) = cluster.call("wait", job, limit=120)[0], cluster.call("logs", job)
    (status, out) == (0, right) or verdict(False, f"the job had status {status}, and printed {out!r} {err!r}")
    until(lambda: 590 < stored_mib(cluster) < 610, 20) or verdict(False, f"its result takes {stored_mib(cluster)} MiB")
    fetches_the_same(cluster, job, folder) or verdict(False, "its result differs")
    counted = cluster.listing("tenant", "list")[0]["storage_bytes"] >> 20
    cluster.call("rm", job)
    until(lambda: stored_mib(cluster) < 1, 20)
    verdict(300 <= counted < 310 and stored_mib(cluster) < 1, f"it counted as {counted} MiB, and `rm` left {stored_mib(cluster):.0f}")
