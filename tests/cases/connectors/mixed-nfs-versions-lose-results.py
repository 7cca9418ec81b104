#!/usr/bin/env python3
# Needs root.
"""Two nodes mount one export: one by NFS 4.2, which has extended attributes, and one by an older version. Tasks that all write
`result` are run one by one.

A task never replaces what another index has published, with or without such attributes (STORES.md, Publishing). But each node
looks only for its own kind of mark, so a task replaces the result that the other node wrote. Every task succeeds.
CONTROL=1 gives both nodes the older version.
"""
from connector_rig import CONTROL, SHARED, allowing, contents, mounted, seeing

# isort: split
from rig import SCRATCH, Cluster, cannot_tell, verdict

TASKS = 12
export, cluster = SCRATCH / "export", Cluster(nodes=2)
with mounted(export, SCRATCH / "new", has_attributes=not CONTROL) as new, mounted(export, SCRATCH / "old") as old:
    cluster.wrappers = {"node0": seeing(new), "node1": seeing(old)}
    with allowing(cluster):
        for task in range(TASKS):
            status, _, err = cluster.call("run", f"--array={task}", f"--output={SHARED.as_uri()}/out", "bash", "--", "-c", "echo $TIDEWATER_INDEX > result")
            if status != 0:
                cannot_tell(f"task {task} gave {status}: {err}")
found = contents(export / "out")
lost = [task for task in range(TASKS) if str(task) not in found.values()]
verdict(not lost, f"all {TASKS} tasks succeeded, and the folder lacks the results of {lost}")
