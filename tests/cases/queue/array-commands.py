#!/usr/bin/env python3
"""An array has one id, its tasks fail one by one, and each command works on all of it or on one task."""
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
    most_at_once,
    status,
)
from rig import SCRATCH, Cluster, until, verdict

with Cluster(nodes=2, cpus=2) as cluster:
    job = cluster.detach("--array", "1-12%3", "--name", "sweep", "-n", 2, TASK, "--", "say", 200)
    expect("the status of wait", status(cluster, "wait", job), 0)
    demand_each_once(cluster, job, range(1, 13), ranks=2)
    demand_each_once(cluster, f"{job[:6]}_7", [7], ranks=2)
    expect("the jobs", [(it["id"], it["name"], it["tasks"]["succeeded"]) for it in cluster.listing("jobs")], [(job, "sweep", 12)])
    expect("the most tasks at once", most_at_once(cluster.listing("jobs", job)), 3)

    folder = SCRATCH / "files"
    code, _, err = cluster.call("run", "--array", "1-7:2,10", "--name", "some", "--output-dir", folder, TASK, "--", "write", 0, "write", 1, "fail", 5)
    demand(code == 20 and "2 of 5 tasks failed" in err, f"an array with two failures gave {code} and {err!r}")
    wanted = {f"own.{it}": str(it) for it in (1, 3, 5, 7, 10)} | {f"same.task-{it}": str(it) for it in (1, 3, 5, 7, 10)}
    expect("the files", {it.name: it.read_text() for it in folder.iterdir()}, wanted)
    [some] = [it["id"] for it in cluster.listing("jobs", "--name", "some")]
    expect("the failed tasks", [it["task"] for it in cluster.listing("jobs", some, "--state", "failed")], [5, 10])
    expect("the tasks' statuses", [status(cluster, "wait", f"{some}_{it}") for it in (3, 5)], [0, 15])
    cluster.call("fetch", f"{some}_5", "--output-dir", SCRATCH / "one")
    expect("one task's files", {it.name: it.read_text() for it in (SCRATCH / "one").iterdir()}, {"own.5": "5", "same": "5"})
    demand_refusal(cluster, ["logs", f"{some}_2"], "has no task 2")
    demand_refusal(cluster, ["rm", f"{some}_3"], "removed together")
    for bad, hint in (("9-1", "as in 0-199"), ("0-5,3", "overlap"), ("0-1000000", "at most")):
        demand_refusal(cluster, ["run", "--array", bad, TASK], hint)

    slow = cluster.detach("--array", "0-5%2", TASK, "--", "sleep", 3000, "say", 0)
    demand(until(lambda: [it.get("task") for it in cluster.listing("threads", slow)] == [0, 1], 10), "two tasks never had threads")
    expect("the status of suspend", status(cluster, "suspend", slow), 0)
    expect("the status of cancel", status(cluster, "cancel", f"{slow}_1", f"{slow}_4"), 0)
    time.sleep(4)
    held = info(cluster, slow)
    expect("a suspended array", (held["state"], held["tasks"]["queued"], held["tasks"]["succeeded"]), ("suspended", 3, 0))
    demand_refusal(cluster, ["rm", slow], "has not ended")
    cluster.call("resume", slow)
    expect("the status with cancelled tasks", status(cluster, "wait", slow), 130)
    demand_each_once(cluster, slow, [0, 2, 3, 5])

    endless = [cluster.detach("--array", "0-999999", TASK, "--", "write", 1, "say", 0, "sleep", 600_000) for _ in range(2)]
    demand(until(lambda: "task 0 " in cluster.call("logs", endless[0])[1], 20), "no task of a large array started")
    demand_refusal(cluster, ["cancel", endless[0], "ffffffffffff", endless[1]], "not cancelled: ffffffffffff")
    expect("the cancelled jobs", [it["id"] for it in cluster.listing("jobs", "--state", "cancelled,running")], endless)
    demand("own.0" in cluster.call("fetch", endless[0], "--output-dir", SCRATCH / "kept")[1], "a cancelled array lost a task's file")
    expect("the status of rm", status(cluster, "rm", job, some, slow, *endless), 0)
    expect("what is left", (cluster.listing("jobs"), cluster.listing("tenant", "list")[0]["threads"]), ([], 0))
verdict(True, "arrays and their tasks behaved")
