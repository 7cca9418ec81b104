#!/usr/bin/env python3
"""A job starts only after those that it names have succeeded, and only its running counts against its time limit."""
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from batch_jobs import (
    TASK,
    demand,
    demand_each_once,
    demand_refusal,
    expect,
    info,
    status,
)
from rig import Cluster, verdict

with Cluster(nodes=2, cpus=1) as cluster:
    first = cluster.detach("--array", "0-3", TASK, "--", "sleep", 3000)
    quick = cluster.detach(TASK)
    second = cluster.detach("--after", first, "--after", quick, "--time", "2s", TASK)
    demand(first in info(cluster, second)["waiting"], f"a dependent job does not say why it waits: {info(cluster, second)}")
    expect("waiting for a job, and removing it", [status(cluster, verb, quick) for verb in ("wait", "rm")], [0, 0])
    expect("the dependent job's status", status(cluster, "wait", second), 0)
    demand(info(cluster, second)["started_at"] >= info(cluster, first)["ended_at"], "a job started before the array that it waited for had ended")
    expect("the status after a job that had ended", status(cluster, "run", "--after", second, TASK), 0)

    chain = [cluster.detach("--time", "2s", TASK, "--", "write", 0, "sleep", 600_000)]
    for _ in range(2):
        chain.append(cluster.detach("--after", chain[-1], "--array", "0-1", TASK, "--", "say", 0))
    expect("the statuses along a broken chain", [status(cluster, "wait", it) for it in chain], [124, 125, 125])
    late = info(cluster, chain[0])
    demand("time limit" in late["reason"] and 2 <= late["ended_at"] - late["started_at"] < 10, f"the time limit: {late}")
    expect("the files of a job that ran out of time", cluster.call("fetch", chain[0])[1], "./same\n")
    demand_each_once(cluster, chain[2], [])
    demand_refusal(cluster, ["run", "--after", chain[0], TASK], "did not succeed")
    demand_refusal(cluster, ["run", "--after", "ffffffffffff", TASK], "there is no job")

    paused = cluster.detach("--time", "5s", TASK, "--", "sleep", 2000)
    cluster.call("suspend", paused)
    time.sleep(6)
    cluster.call("resume", paused)
    expect("the status of a job that was suspended past its limit", status(cluster, "wait", paused), 0)
verdict(True, "dependencies and time limits held")
