#!/usr/bin/env python3
# Expected to fail.
# Needs root.
"""A job that waits says why. Two ranks of a tenant with no quota each send 400 MiB before they receive, on two nodes of 256 MiB.
Their mail takes all of both nodes, and they then stand still for ever. The job is listed as running, with no reason to wait, and nothing is logged.

A room that its node cannot grow asks the leader for nothing (`mail_want`, node/src/memory/mail_room.rs), so it is never refused, and `Room::is_refused` does not
give the words that exist for a full cluster. `fail_a_job_past_its_quota` (controller/src/state/stalls.rs) passes over a tenant with no quota.
Either a reason to wait or a failure will do. With CONTROL=1 the tenant has a quota of 200 MiB."""
import os
from pathlib import Path

from listings import job_row
from own_limits import keep_in_memory
from rig import Cluster, build, missed, until, verdict

keep_in_memory(3)
program = build(Path(__file__).with_name("sends-before-it-receives.c"))
with Cluster(nodes=2, cpus=1, memory="256MiB") as cluster:
    if os.environ.get("CONTROL"):
        cluster.call("tenant", "set", "default", "--max-memory", "200MiB")
    job = cluster.detach("-n", 2, program, "--", 400, 64 << 10)

    def explanation():
        view = job_row(cluster, job)
        said = view["reason"] or view["waiting"] or ""
        return ("mail" in said or "memory" in said or "message" in said) and said

    said = until(explanation, 50)
    nodes = cluster.listing("nodes")
if not said and not any(it["memory_bytes"] > 0.95 * it["memory_capacity_bytes"] for it in nodes):
    missed("the mail had not filled a node in time")
verdict(bool(said), said or "after 50 s the job has filled its nodes, and neither fails nor says why it waits")
