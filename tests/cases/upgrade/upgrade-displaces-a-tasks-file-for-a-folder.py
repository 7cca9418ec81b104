#!/usr/bin/env python3
# Expected to fail.
"""In an array that 0.3.0 admitted, task 0 writes the file `out`, and tasks 1 and 2 write `out/1` and `out/2`. Two publish before the upgrade, and the last after it.
Each task's result must be under a name that one of the two releases gives it.

Task 0's is taken for a stranger's and put aside, with status 0. `ArrayNames::add` plans by this build's rule that task 1 has moved `out` to `out.task-0`,
where 0.3.0 left it and named the folder `out.task-1`. With CONTROL=1 the cluster restarts as 0.3.0.
"""
import rig
from rig import SCRATCH, Cluster, build, missed, verdict
from upgrade_rig import BARRIER, CONTROL, NEW, OLD, restart_as

rig.BIN, SHARED = OLD, SCRATCH / "shared"
SHARED.mkdir()
SCRIPT = "i=$TIDEWATER_INDEX; ((i < 2)) || barrier; if ((i)); then mkdir out; echo $i > out/$i; else echo $i > out; fi"
with Cluster(nodes=2) as cluster:
    cluster.call("tenant", "set", "default", "--stores", SHARED.as_uri(), "--max-memory", "128MiB")
    job = cluster.detach("--array=0-2%1", f"--output={(SHARED / 'run').as_uri()}", f"--with={build(BARRIER)}", "--with=mkdir", "bash", "--", "-c", SCRIPT)
    all(cluster.call("wait", f"{job}_{task}")[0] == 0 for task in range(2)) or missed("the first tasks failed")
    restart_as(cluster, OLD if CONTROL else NEW)
    cluster.call("tenant", "set", "default", "--max-memory", "8GiB")
    status = cluster.call("wait", job, limit=120)[0]
found = {str(it.relative_to(SHARED / "run")) for it in SHARED.rglob("*") if it.is_file() and ".tidewater-marks" not in it.parts}
verdict(status == 0 and found in ({"out", "out.task-1/1", "out.task-2/2"}, {"out.task-0", "out/1", "out/2"}), f"status {status}, with {sorted(found)}")
