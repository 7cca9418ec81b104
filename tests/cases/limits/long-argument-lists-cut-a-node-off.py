#!/usr/bin/env python3
# Expected to fail.
# Needs root.
"""Five tenants, each within its limits, run 1,110 jobs on one node. Each job names 4,000 files in its arguments, which is under the 256 KiB that a
description may have. The controller then restarts. Afterwards the node should go on as before: jobs are to go on when a controller returns, and a job
that waits is to say why.

Instead the node never again hears from the directory. It keeps its lease and shows as up, and the planner goes on giving it jobs.
Those show as running and never start, nothing can move or exit, and a drain never ends.

Cause: `State::sync` (crates/controller/src/state/sessions.rs) answers a new leader's first sync with the whole description of every job that the node has, in one
message. Past 256 MiB (`MAX_MESSAGE_BYTES`) `Responder::reply` drops it. The node takes that for a lost reply (`on_sync_reply` in crates/node/src/control/sync.rs), and so
asks for everything again, for ever. Any lost reply to a sync would do as well as the restart.

With CONTROL=1 each job names 400 files. It needs 4,000 process ids and 4 GiB.
"""
from pathlib import Path

from many_jobs import CONTROL, ask, start_sleepers
from own_limits import keep_in_memory, limit_process_ids
from rig import Cluster, build, missed, until, verdict

JOBS, FILES = 1110, 400 if CONTROL else 4000
keep_in_memory(3)
sleeper = build(Path(__file__).with_name("sleeper.c"))
cluster = Cluster(nodes=1, cpus=1, memory="64GiB")
cluster.commands["node0"].append("--single-machine")
cluster.commands["head0"] += ["--lease", "20s"]
limit_process_ids(cluster, "node0", 5000)
with cluster:
    names = [f"samples/run-2027-01/lane-{n:06}/reads-of-sample-{n:06}.fastq.gz" for n in range(FILES)]
    start_sleepers(cluster, sleeper, JOBS, names, tenants=5)
    cluster.kill("head0")
    cluster.start("head0")
    until(lambda: ask(cluster, "GET", "/v1/cluster"), 60) or missed("the controller did not come back")
    job = until(lambda: cluster.call("run", "--detach", sleeper, limit=20)[1].strip(), 1)
    dropped = lambda: cluster.log("head0").count("cannot send a reply")
    has_run = lambda: job and (ask(cluster, "GET", f"/v1/jobs/{job}") or {}).get("state") == "succeeded"
    until(lambda: has_run() or dropped() >= 20, 90)
    info = job and ask(cluster, "GET", f"/v1/jobs/{job}") or {}
    verdict(has_run(), f"after the restart an empty job is {info.get('state', 'not accepted')} (waiting: {info.get('waiting')}), "
                       f"and the controller has dropped {dropped()} replies")
