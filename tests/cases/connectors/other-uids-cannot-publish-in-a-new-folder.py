#!/usr/bin/env python3
# Needs root.
"""Each machine has its own uid for the node, as the `useradd` in OPERATIONS.md lets it, and the umask 022 that the shipped unit gives.
All may write in the output folder. An array's tasks each write `parts/INDEX.txt`.

One node's uid fails no publishing (CHANGELOG). But `parts` belongs to the node that made it, and a file that another node has
staged can be moved there by neither. Most tasks end with 125. No process fails. CONTROL=1 gives all nodes one uid.
"""
from connector_rig import CONTROL, SHARED, allowing, give_uids

# isort: split
from rig import Cluster, verdict

TASKS = 12
cluster = Cluster()
give_uids(cluster, [61000] * 3 if CONTROL else [61000, 61001, 61002], umask="022")
with allowing(cluster):
    script = "mkdir parts; echo 1 > parts/$TIDEWATER_INDEX.txt"
    status, _, err = cluster.call("run", f"--array=1-{TASKS}", f"--output={SHARED.as_uri()}/out", "--with=mkdir", "bash", "--", "-c", script, limit=40)
count = len(list(SHARED.glob("out/parts/*.txt")))
verdict((status, count) == (0, TASKS), f"the array gave {status} and published {count} of {TASKS} files, with {err[-250:]!r}")
