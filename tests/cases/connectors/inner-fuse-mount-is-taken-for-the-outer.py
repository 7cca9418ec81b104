#!/usr/bin/env python3
# Needs root.
"""A tenant's store is a FUSE mount, such as GlusterFS, whose mount point lies on another FUSE file system. One node of three lacks
the inner mount. An array's tasks publish a file each.

A node publishes only on the file system that is known to be the shared one (STORES.md). But every FUSE file system, and likewise
every CIFS or 9P one, has the same place. So that node publishes under its bare mount point, and those tasks succeed.
CONTROL=1 gives every node the mount.
"""
from connector_rig import CONTROL, SHARED, allowing, mounted

# isort: split
from rig import SCRATCH, Cluster, cannot_tell, verdict

TASKS = 30
cluster = Cluster()
with mounted(SCRATCH / "outer", SHARED), mounted(SCRATCH / "inner", SHARED / "lab") as store:
    if not CONTROL:
        cluster.wrappers["node2"] = ["unshare", "-m", "sh", "-c", 'umount "$0" && exec "$@"', store]
    with allowing(cluster, store.as_uri()):
        status, _, err = cluster.call("run", f"--array=1-{TASKS}", f"--output={store.as_uri()}/out", "bash", "--", "-c", "echo 1 > $TIDEWATER_INDEX.txt")
if status != 0:
    cannot_tell(f"the array gave {status}: {err}")
published, astray = (len(list(SCRATCH.glob(f"{folder}/out/*.txt"))) for folder in ["inner", "outer/lab"])
verdict(published == TASKS, f"all {TASKS} tasks succeeded, with {published} files in the store and {astray} under the bare mount point")
