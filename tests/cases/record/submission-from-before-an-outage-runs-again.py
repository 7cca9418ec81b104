#!/usr/bin/env python3
"""A request has one identity through all its attempts, however long an outage lasts, so no late one undoes a later change.

The client's link fails just as `run` submits its job, and for longer than one series of attempts. `run` waits, submits again, and the job
publishes. The user removes it, and runs a corrected one. Then the first submission arrives, and must be refused. CONTROL=1 loses it instead.
"""
import os
import subprocess

from held_request import Outage
from rig import BIN, SCRATCH, Cluster, build, cannot_tell, until, verdict

source, result = SCRATCH / "answer.c", SCRATCH / "shared" / "result"
source.write_text('#include <stdio.h>\nint main(int argc, char **argv) { fputs(argv[1], fopen("result", "w")); }')
result.parent.mkdir()
run = ["run", "--output", result.parent.as_uri(), build(source), "--"]
with Cluster(nodes=2) as cluster:
    cluster.call("tenant", "set", "default", "--stores", result.parent.as_uri())
    cluster.call(*run, "trial")  # So the program is there, and is not taken for the submission.
    outage = Outage(cluster, least=400)
    env = os.environ | {"TIDEWATER_CONFIG": str(outage.config)}
    first = subprocess.Popen([BIN, *run, "wrong"], env=env, cwd=SCRATCH, stdin=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    if not any("whether the job was admitted" in line for line in first.stderr):
        cannot_tell("the outage did not meet the submission")
    outage.end()
    if (said := first.communicate(timeout=60)[1]) and first.returncode:
        cannot_tell(f"the first job did not outlast the outage: {said}")
    removed = cluster.call("rm", cluster.listing("jobs")[-1]["id"])
    if removed[0] or cluster.call(*run, "corrected")[0] or result.read_text() != "corrected":
        cannot_tell("the corrected job did not publish")
    outage.deliver()
    until(lambda: result.read_text() != "corrected", 2)
    jobs = [job["args"] for job in cluster.listing("jobs")]
    verdict(result.read_text() == "corrected" and len(jobs) == 2, f"the result is {result.read_text()!r}, and the jobs are {jobs}")
