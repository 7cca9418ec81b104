#!/usr/bin/env python3
# Expected to fail.
"""`tidewater rm` "frees a job's uploads at once". A tenant removes a job that ended under 0.3.0, to make room for its next input.

That input should be taken. But `rm` frees only the uploads that name the job as their last, and 0.3.0 recorded none. So they count for up to an hour
more, and the refusal advises `rm` though no job is left. With CONTROL=1 the first job runs after the upgrade.
"""

import os

import rig
from rig import SCRATCH, Cluster, cannot_tell, verdict
from upgrade_rig import CONTROL, NEW, OLD, restart_as

CONFIG = SCRATCH / "tenant.toml"


def submit_with_new_input():
    (SCRATCH / "data").write_bytes(os.urandom(30 << 20))
    return cluster.call("run", "--detach", "--input=data", "true", config=CONFIG)


rig.BIN = NEW if CONTROL else OLD
with Cluster(nodes=2) as cluster:
    cluster.call("tenant", "add", "lab", "--max-storage=50MiB")
    CONFIG.write_text(cluster.call("tenant", "token", "lab", "--config")[1])
    job = submit_with_new_input()[1].strip()
    if cluster.call("wait", job)[0] != 0:
        cannot_tell("the first job did not succeed")
    restart_as(cluster, NEW)
    if cluster.call("rm", job, config=CONFIG)[0] != 0:
        cannot_tell("the job was not removed")
    status, _, err = submit_with_new_input()
    verdict(
        status == 0,
        "the room was freed" if status == 0 else f"with no job left, {err.strip()}",
    )
