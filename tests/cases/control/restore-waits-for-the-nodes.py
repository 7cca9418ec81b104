#!/usr/bin/env python3
"""A backup is taken while a job that has written a file runs, and is later restored by the steps in OPERATIONS. Step 3 cancels that job, and step 4 starts the nodes,
so the cancel must return while no node is up. With the argument `tick` the job has no file. If the steps change, take `CANCEL` from them."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

steps = (Path(__file__).resolve().parents[3] / "docs/OPERATIONS.md").read_text().split("To restore one:")[1].split("\n## ")[0]
CANCEL = ["cancel", "--force"] if "--force" in steps else ["cancel"]
program = build(Path(__file__).with_name("jobs.c"))
with Cluster(nodes=2) as cluster:
    job = cluster.detach(program, "--", *(["tick", 9999] if sys.argv[1:] else ["file-and-wait", 1]))
    until(lambda: any(line in cluster.call("logs", job)[1] for line in ["written", "tick 12"]), 30) or cannot_tell("the job did not start")
    cluster.running["head0"].terminate()
    cluster.running.pop("head0").wait()
    shutil.copytree(cluster.folder / "head0", SCRATCH / "backup")
    cluster.start("head0")
    cluster.call("health", "--wait")

    cluster.kill(*cluster.commands)
    for name in cluster.commands:
        cluster.wipe(name)
    shutil.copytree(SCRATCH / "backup", cluster.folder / "head0")
    cluster.start("head0")
    status, _, err = cluster.call(*CANCEL, job, limit=40)
    cluster.start(*cluster.nodes)
    print("once the nodes were started:", cluster.call("wait", job, limit=20))
    verdict(status == 0, f"step 3 had status {status}: {err.strip()}")
