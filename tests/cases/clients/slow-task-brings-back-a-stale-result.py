#!/usr/bin/env python3
"""Task 0 of an array has published `result` when its user mends the script and runs the array again, to its end. Then the first array's slow
task 1 ends. Task 0's newer result must keep its name. CONTROL=1 cancels the slow task."""
from rig import Cluster, cannot_tell, verdict
from store_rig import CONTROL, SHARED, allowing

with allowing(Cluster(nodes=2)) as cluster:
    def submit(script):
        return cluster.detach("--array=0-1", f"--output={SHARED.as_uri()}/out/", "--with=sleep", "bash", "--", "-c", script)

    old = submit("sleep $((TIDEWATER_INDEX * 20)); echo old > result")
    cluster.call("wait", f"{old}_0")
    if cluster.call("wait", submit("echo new > result"))[0] != 0 or cluster.listing("jobs", f"{old}_1")[0]["ended_at"]:
        cannot_tell("the second array did not succeed before the slow task")
    cluster.call("cancel" if CONTROL else "wait", old)
found = {it.name: it.read_text() for it in SHARED.glob("out/result*")}
verdict(found.get("result.task-0") == "new\n", f"`result*` finds {found}")
