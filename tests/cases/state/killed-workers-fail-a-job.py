#!/usr/bin/env python3
"""Something on a machine, such as the kernel's killer for want of memory, kills a job's worker 40 times. The program is right, so the job must go on."""
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import Cluster, build, cannot_tell, until, verdict

program = build(Path(__file__).with_name("checked-table.c"))
with Cluster(nodes=2) as cluster:
    job = cluster.detach(program)
    until(lambda: "saved" in cluster.call("logs", job)[1], 60) or cannot_tell("the job did not start")
    deadline = time.time() + 200
    while (deaths := sum(cluster.log(name).count("died; its threads") for name in cluster.nodes)) < 40:
        if (about := cluster.listing("jobs")[0])["exit_status"] is not None:
            verdict(False, f"after {deaths} deaths the job is {about['state']}. {about['reason']}")
        time.time() < deadline or cannot_tell(f"only {deaths} workers were killed")
        for thread in cluster.listing("threads", job):
            for pid in cluster.family(thread["node"])[1:] if thread["state"] == "running" else []:
                subprocess.run(["kill", "-KILL", str(pid)], check=False)
        time.sleep(0.2)
    is_running = until(lambda: [it["state"] for it in cluster.listing("threads", job)] == ["running"], 30)
    verdict(is_running, f"after {deaths} deaths the job is {cluster.listing('jobs')[0]['state']}")
