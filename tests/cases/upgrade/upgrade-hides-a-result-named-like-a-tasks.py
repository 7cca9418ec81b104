#!/usr/bin/env python3
"""In an array that 0.3.0 admitted, task 0 writes `sum` and `sum.task-1`, as it would if it kept an earlier array's name, and task 1 writes `sum`.
All three results must be in sight, as they are with either release alone.

After the upgrade task 1's file replaced task 0's, which got a hidden name, with status 0. `ArrayNames::add` applied `looks_taken` only without
`first_keeps_name`, and nothing else did what 0.3.0 did by marks. With CONTROL=1 the cluster restarts as 0.3.0.
"""
import rig
from rig import SCRATCH, Cluster, build, verdict
from upgrade_rig import BARRIER, CONTROL, NEW, OLD, restart_as

rig.BIN, store = OLD, SCRATCH / "store"
store.mkdir()
SCRIPT = "echo sum of $TIDEWATER_INDEX > sum; [ $TIDEWATER_INDEX = 1 ] || echo other of 0 > sum.task-1"
with Cluster(nodes=2) as cluster:
    cluster.call("tenant", "set", "default", "--stores", store.as_uri(), "--max-memory", "128MiB")
    job = cluster.detach("--array=0-1%1", "--after", cluster.detach(build(BARRIER)), f"--output={store.as_uri()}/out/", "sh", "--", "-c", SCRIPT)
    restart_as(cluster, OLD if CONTROL else NEW)
    cluster.call("tenant", "set", "default", "--max-memory", "8GiB")
    status = cluster.call("wait", job, limit=120)[0]
files = {it.name: it.read_text().strip() for it in store.glob("out/*sum*")}
in_sight = sorted(text for name, text in files.items() if not name.startswith("."))
verdict((status, in_sight) == (0, ["other of 0", "sum of 0", "sum of 1"]), f"the array gave {status}, and the folder holds {files}")
