#!/usr/bin/env python3
"""A job with `--time 20s` loses its node after 12 s with no checkpoint. It must get that time again, and must still be ended."""
from pathlib import Path

from queue_common import info
from rig import Cluster, build, cannot_tell, until, verdict

NEEDS = build(Path(__file__).with_name("needs.c"), "-pthread")
with Cluster() as cluster:
    job = cluster.detach("--time", "20s", "--checkpoint-every", "never", NEEDS, "--", "spin", 10**9)
    until(lambda: info(cluster, job)["running_s"] >= 12, 90) or cannot_tell("the job did not run")
    cluster.kill(cluster.listing("threads", job)[0]["node"])
    status, ran_s = cluster.call("wait", job, limit=120)[0], info(cluster, job)["running_s"]
verdict(status == 124 and 29 < ran_s < 43, f"status {status} after {ran_s:.1f} s of running")
