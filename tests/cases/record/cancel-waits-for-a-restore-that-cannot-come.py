#!/usr/bin/env python3
"""An ending job waits for a suspended rank's output only while its restore needs only time, and otherwise for 10 s.

A job without files is suspended, with all its output shown. One holder of its checkpoint goes down, and the other restarts.
The job is resumed, which rightly waits for the first. It is then cancelled, and must end.

Cause: any holder that was up passed for one that could serve alone, so the timer began again at every tick.

With CONTROL=1 the second holder stays down too."""

import os
from pathlib import Path

from listings import job_row, rows
from rig import Cluster, build, cannot_tell, missed, until, verdict

HEAP_MIB, PATIENCE_S = 20, 120

program = build(Path(__file__).with_name("napper.c"))
with Cluster(nodes=3) as cluster:

    def stored_bytes(node):
        files = (it for it in (cluster.folder / node).rglob("*") if it.is_file())
        return sum(it.stat().st_blocks * 512 for it in files)

    def is_down(node):
        nodes = rows(cluster, "nodes")
        return any(it["name"] == node and it["state"] == "down" for it in nodes)

    job = cluster.detach(program, "--", HEAP_MIB)
    until(lambda: cluster.call("logs", job)[1], 90) or cannot_tell("it did not start")
    cluster.call("suspend", job, limit=120)[0] == 0 or missed("it was not suspended")
    first, second, _ = sorted(cluster.nodes, key=stored_bytes, reverse=True)
    cluster.kill(first, second)
    until(lambda: is_down(first) and is_down(second), 90) or missed("they are not down")
    if not os.environ.get("CONTROL"):
        cluster.start(second)
        until(lambda: not is_down(second), 90) or missed("the node did not return")
    cluster.call("resume", job, limit=5)
    is_waiting = lambda: first in (job_row(cluster, job)["waiting"] or "")
    until(is_waiting, 90) or missed("the restore does not wait for the first holder")
    cluster.call("cancel", job, limit=10)
    has_ended = until(lambda: job_row(cluster, job)["ended_at"], PATIENCE_S)
    last = job_row(cluster, job)
    verdict(has_ended, f"after its cancel it is {last['state']}: {last['waiting']}")
