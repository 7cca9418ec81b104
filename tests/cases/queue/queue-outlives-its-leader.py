#!/usr/bin/env python3
"""Each controller and a node are killed in turn while an array runs. Every task ends once, and the jobs behind it start."""
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from batch_jobs import TASK, demand, demand_each_once, expect, info, status
from rig import SCRATCH, Cluster, until, verdict

TASKS = 400
with Cluster(nodes=3, heads=3, cpus=1) as cluster:
    cluster.call("tenant", "set", "default", "--max-threads", 6)
    array = cluster.detach("--array", f"0-{TASKS - 1}", TASK, "--", "say", 100, "write", 1)
    last = cluster.detach("--after", array, "--name", "last", TASK, "--", "say", 0)
    held = cluster.detach("--after", array, "-n", 6, TASK)
    cluster.call("suspend", held)
    for turn, names in enumerate((["head0"], ["head1", "node1"], ["head2"], ["head0", "head1", "head2"]), 1):
        demand(until(lambda turn=turn: info(cluster, array).get("tasks", {}).get("succeeded", 0) > 40 * turn, 90), f"the array stands still: {info(cluster, array)}")
        cluster.kill(*names)
        time.sleep(2)
        cluster.start(*names)
    expect("the last job's status", status(cluster, "wait", last, limit=180), 0)
    demand_each_once(cluster, array, range(TASKS))
    cluster.call("fetch", array, "--output-dir", SCRATCH / "files")
    expect("the files", {it.name: it.read_text() for it in (SCRATCH / "files").iterdir()}, {f"own.{it}": str(it) for it in range(TASKS)})
    expect("the held job", info(cluster, held)["state"], "suspended")
    expect("resuming it", [status(cluster, verb, held) for verb in ("resume", "wait")], [0, 0])
    expect("the jobs that were counted", cluster.listing("usage")[0]["jobs"], TASKS + 2)
verdict(True, f"each of {TASKS} tasks ended once")
