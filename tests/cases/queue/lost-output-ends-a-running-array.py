#!/usr/bin/env python3
"""The only copy of what an array's first task wrote is lost while its later tasks run or wait. Those must still succeed, with their files."""
import os

from rig import SCRATCH, Cluster, cannot_tell, until, verdict

SCRIPT = '[ "$TIDEWATER_INDEX" != 1 ] || sleep 3000; echo "$TIDEWATER_INDEX" > "out.$TIDEWATER_INDEX"'
with Cluster(nodes=2) as cluster:
    array = cluster.detach("--array", "0-3%1", "--with=sleep", "sh", "--", "-c", SCRIPT)
    cluster.call("wait", f"{array}_0")[0] == 0 or cannot_tell("the first task failed")
    cluster.kill("head0")
    for segment in (cluster.folder / "head0/output").iterdir():
        os.truncate(segment, 0)
    cluster.start("head0")
    until(lambda: cluster.call("health")[0] == 2, 90) or cannot_tell("the loss was not noticed")
    cluster.call("cancel", f"{array}_1")
    statuses = [cluster.call("wait", f"{array}_{index}")[0] for index in range(4)]
    for index in 2, 3:
        cluster.call("fetch", f"{array}_{index}")
files = sorted(it.read_text() for it in SCRATCH.glob("out.*"))
verdict((statuses, files) == ([125, 130, 0, 0], ["2\n", "3\n"]), f"the tasks ended with {statuses}, and the later ones' files hold {files}")
