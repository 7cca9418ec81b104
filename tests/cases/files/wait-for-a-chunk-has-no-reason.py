#!/usr/bin/env python3
"""A thread has written a large file, and has moved to another node. Both nodes that have the file are switched off for a while, and
the thread reads it. It has to wait, and `tidewater jobs` should say for which nodes. It shows a running job with no reason, and the
wait uses up the job's --time, so the job is ended with 124 and told to raise that (C9, Q4).

CONTROL=1 switches off only one of the two."""
# Expected to fail.
import os
import time

from file_steps import await_line, info, replicas, start
from rig import Cluster, verdict

with Cluster(nodes=4, cpus=1) as cluster:
    job = start(cluster, "write /tmp/table 100 say written sleep 12 read /tmp/table 100", "--time", "40s")
    await_line(cluster, job, "written")
    away = replicas(cluster)
    cluster.call("move", job, "--to", next(it for it in cluster.nodes if it not in away))
    away = away[:1] if os.environ.get("CONTROL") else away
    cluster.kill(*away)
    time.sleep(28)
    seen = info(cluster, job)
    time.sleep(20)
    cluster.start(*away)
    status, _, err = cluster.call("wait", job)
    is_explained = seen["state"] == "succeeded" or any(it in (seen["waiting"] or "") for it in away)
    verdict(is_explained and status == 0, f"it was {seen['state']}, waiting for {seen['waiting']}, and ended with {status}: {err.strip()!r}")
