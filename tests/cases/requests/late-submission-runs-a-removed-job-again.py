#!/usr/bin/env python3
"""A connection stalls as `run` submits its job. It repeats the request on another, and the job runs and publishes.

The user removes the job, and runs a corrected one, which succeeds. Then the stalled connection recovers. Any request may be
repeated, and what is confirmed is durable. But `rm` has freed the key, so the old job runs a second time with nobody
attached, and replaces the corrected result. CONTROL=1 loses the stalled bytes instead.
"""
from late_copy import Stall
from rig import SCRATCH, Cluster, build, cannot_tell, until, verdict

source, result = SCRATCH / "answer.c", SCRATCH / "shared" / "result"
source.write_text('#include <stdio.h>\nint main(int argc, char **argv) { fputs(argv[1], fopen("result", "w")); }')
result.parent.mkdir()
run = ["run", "--output", result.parent.as_uri(), build(source), "--"]
with Cluster() as cluster:
    cluster.call("tenant", "set", "default", "--stores", result.parent.as_uri())
    cluster.call(*run, "trial")  # So the program is there, and the only long request is the submission.
    stall = Stall(cluster, least=400)
    stall.succeed(*run, "wrong")
    removed = cluster.call("rm", cluster.listing("jobs")[-1]["id"])
    if removed[0] or cluster.call(*run, "corrected")[0] or result.read_text() != "corrected":
        cannot_tell("the corrected job did not publish")
    stall.recover()
    until(lambda: result.read_text() != "corrected", 5)
    jobs = [job["args"] for job in cluster.listing("jobs")]
    verdict(result.read_text() == "corrected" and len(jobs) == 2, f"the result is {result.read_text()!r}, and the jobs are {jobs}")
