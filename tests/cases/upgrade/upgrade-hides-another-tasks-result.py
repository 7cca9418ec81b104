#!/usr/bin/env python3
"""Under 0.3.0 task 0 of an array publishes `result`, and tasks 1 and 2 fail. The user removes the array and queues those two again. Then comes the upgrade.

Both want that name, so task 0's result must stay in sight. With CONTROL=1 the cluster restarts as 0.3.0.
"""
import rig
from rig import SCRATCH, Cluster, build, cannot_tell, missed, verdict
from upgrade_rig import BARRIER, CONTROL, NEW, OLD, restart_as

rig.BIN, store = OLD, SCRATCH / "store"
store.mkdir()
output, script = f"--output=file://{store}/out/", "echo $TIDEWATER_INDEX > result"
with Cluster(nodes=2) as cluster:
    cluster.call("tenant", "set", "default", "--stores", f"file://{store}", "--max-memory", "128MiB")
    first = cluster.detach("--array=0-2", output, "sh", "--", "-c", script + "; exit $TIDEWATER_INDEX")
    if cluster.call("wait", first)[0] != 2 or cluster.call("rm", first)[0] != 0:
        cannot_tell("the first array did not end as planned")
    again = cluster.detach("--array=1-2", "--after", cluster.detach(build(BARRIER)), output, "sh", "--", "-c", script)
    restart_as(cluster, OLD if CONTROL else NEW)
    if [it.name for it in store.glob("out/result*")] != ["result"]:
        missed("the second array did not wait")
    cluster.call("tenant", "set", "default", "--max-memory", "8GiB")
    status = cluster.call("wait", again, limit=120)[0]
files = {it.name: it.read_text().strip() for it in store.glob("out/*result*")}
in_sight = sorted(text for name, text in files.items() if not name.startswith("."))
verdict((status, in_sight) == (0, ["0", "1", "2"]), f"the array gave {status}, and the folder holds {files}")
