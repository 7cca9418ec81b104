#!/usr/bin/env python3
"""To another tenant, an array and its running and queued tasks look just like jobs that do not exist."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from batch_jobs import TASK, demand, expect, info
from rig import SCRATCH, Cluster, until, verdict

ABSENT, config = "f" * 12, SCRATCH / "lab.toml"
COMMANDS = [*([verb] for verb in ("jobs", "logs", "wait", "fetch", "cancel", "suspend", "resume", "rm", "threads")),
            ["move", "--to", "node1"], ["run", "--after"]]
with Cluster(nodes=2) as cluster:
    cluster.call("tenant", "add", "lab")
    config.write_text(cluster.call("tenant", "token", "lab", "--config")[1])
    array = cluster.detach("--array", "0-1%1", "--name", "secret", TASK, "--", "say", 0, "sleep", 600000)
    demand(until(lambda: cluster.call("logs", array)[1], 60), "no task started")
    for words in COMMANDS:
        program = [TASK] if words[0] == "run" else []
        for task in "", "_0", "_1":
            status, out, err = cluster.call(*words, array + task, *program, config=config, limit=20)
            expect(f"{words} of {task!r}", (status, out, err.replace(array, ABSENT)), cluster.call(*words, ABSENT + task, *program, config=config))
            expect(f"the status of {words}", status, 125)
    for words in ["jobs"], ["jobs", "--tenant", "default"], ["jobs", "--name", "secret"], ["usage"]:
        demand("default" not in cluster.call(*words, config=config)[1], f"{words} shows another tenant")
    expect("the array's tasks", [info(cluster, array)["tasks"][it] for it in ("running", "queued")], [1, 1])
verdict(True, "the stranger learnt nothing, and changed nothing")
