#!/usr/bin/env python3
# Needs root.
"""1,200 jobs that have run on one node are ended between two of its heartbeats. The node should then forget them, since nothing is to
keep growing, and a cluster whose load has gone should be as it was before.

It used to report all of them in every heartbeat and end them all again, with writes to its journal, for as long as it ran. It burnt CPU while it was
empty, `tidewater nodes` listed jobs that had ended long ago, and short jobs that came later ran many times more slowly.

Cause: `Session::end_job` (crates/node/src/hosting/jobs.rs) dropped a job from `past_totals` only when it heard of the end a second time, and found
the job in `ended_jobs`, which keeps 1,024. With more than that, each was pushed out before its turn came round again.

Here the node is paused, within its lease, while the jobs are cancelled. With CONTROL=1 they are cancelled
in three lots. It needs 4,000 process ids and 2 GiB.
"""
import os
import signal
from pathlib import Path

from many_jobs import CONTROL, ask, each, start_sleepers
from own_limits import keep_in_memory, limit_process_ids
from rig import Cluster, build, missed, until, verdict

JOBS, HEARTBEATS = 1200, 20
keep_in_memory(2)
sleeper = build(Path(__file__).with_name("sleeper.c"))
cluster = Cluster(nodes=1, cpus=1, memory="64GiB")
cluster.commands["node0"].append("--single-machine")
cluster.commands["head0"] += ["--lease", "120s"]
limit_process_ids(cluster, "node0", 5000)
with cluster:
    jobs, pid = start_sleepers(cluster, sleeper, JOBS, ["sleep"]), cluster.running["node0"].pid
    node = lambda: (until(lambda: ask(cluster, "GET", "/v1/nodes"), 60) or missed("the nodes are not listed"))[0]
    session = node()["session"]

    def reported_after(heartbeats):
        """The jobs that the node still reports after so many more heartbeats. `health` has it send some."""
        for _ in range(heartbeats):
            last = node()["reported_at"]
            until(lambda last=last: ask(cluster, "GET", "/v1/health") and node()["reported_at"] > last, 60) or missed("the node is silent")
        return len(node()["jobs"])

    for lot in [jobs[::3], jobs[1::3], jobs[2::3]] if CONTROL else [jobs]:
        os.kill(pid, signal.SIGSTOP)
        all(each(lambda job: ask(cluster, "POST", f"/v1/jobs/{job}/cancel?force=true"), lot)) or missed("a cancel failed")
        os.kill(pid, signal.SIGCONT)
        reported_after(3)
    left = reported_after(HEARTBEATS)
    node()["session"] == session or missed("the node lost its lease")
    verdict(left == 0, f"{HEARTBEATS} heartbeats after the last job ended, the node still reports {left} jobs")
