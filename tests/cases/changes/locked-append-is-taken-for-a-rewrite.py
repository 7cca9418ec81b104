#!/usr/bin/env python3
# Expected to fail.
"""A new file that `flock` or `touch` makes before a `>>` is only appended to. One that was emptied or renamed first is rewritten."""
from change_rig import WORK, texts
from rig import SCRATCH, Cluster, verdict

shared = SCRATCH / "shared"
shared.mkdir()
script = """add() { echo $TIDEWATER_INDEX >> $1; }
flock locked -c 'echo $TIDEWATER_INDEX >> locked'; touch touched emptied draft; : > emptied; mv draft renamed; add touched; add emptied; add renamed"""
with Cluster(nodes=2, cpus=1) as cluster:
    cluster.call("tenant", "set", "default", "--stores", shared.as_uri())
    statuses = [cluster.call("run", "--output", shared.as_uri(), "sh", "--", "-c", f"flock table -c 'echo {it} >> table'", cwd=WORK)[0] for it in ("first", "second")]
    statuses.append(cluster.call("run", "--array=0-1", "sh", "--", "-c", script, cwd=WORK)[0])
wanted = {"locked": "0\n1\n", "touched": "0\n1\n"} | {f"{name}.task-{it}": f"{it}\n" for name in ("emptied", "renamed") for it in (0, 1)}
verdict((statuses, texts(shared), texts()) == ([0, 125, 0], {"table": "first\n"}, wanted), f"with the statuses {statuses}, the store has {texts(shared)} and the folder {texts()}")
