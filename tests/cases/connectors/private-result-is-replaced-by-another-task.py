#!/usr/bin/env python3
# Needs root.
"""Each machine has its own uid for the node, as the `useradd` in OPERATIONS.md lets it. Tasks that all write `result` with mode 0600,
as `mkstemp` and a rename do, are run one by one.

A task never replaces what another index has published (STORES.md, Publishing). But a node that may not open the file takes it
for nobody's, and replaces it. Every task succeeds. CONTROL=1 gives all nodes one uid.
"""
from connector_rig import CONTROL, SHARED, allowing, contents, give_uids

# isort: split
from rig import Cluster, cannot_tell, verdict

TASKS = 12
cluster = Cluster()
give_uids(cluster, [61000] * 3 if CONTROL else [61000, 61001, 61002], umask="002")
with allowing(cluster):
    for task in range(TASKS):
        status, _, err = cluster.call("run", f"--array={task}", f"--output={SHARED.as_uri()}/out", "bash", "--", "-c", "umask 077; echo $TIDEWATER_INDEX > result")
        if status != 0:
            cannot_tell(f"task {task} gave {status}: {err}")
found = contents(SHARED / "out")
lost = [task for task in range(TASKS) if str(task) not in found.values()]
verdict(not lost, f"all {TASKS} tasks succeeded, and the folder lacks the results of {lost}")
