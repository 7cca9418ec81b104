#!/usr/bin/env python3
"""The nodes restart before their shared folder is mounted. A job that reads from it must wait, and not be told that its input was removed."""
from stores_rig import SCRATCH, SHARED, Cluster, allowing, await_reason, ending, verdict

(SHARED / "table").write_text("whole\n")
with allowing(Cluster()) as cluster:
    # The quota keeps the reader in the queue until the folder has gone.
    cluster.call("tenant", "set", "default", "--max-threads", 1)
    first = cluster.detach("sleep", "--", 1000)
    reader = cluster.detach("--queue", f"--input={SHARED.as_uri()}/table", "cat", "--", "table")
    cluster.kill(*cluster.nodes)
    SHARED.rename(SCRATCH / "unmounted")
    SHARED.mkdir()
    cluster.start(*cluster.nodes)
    cluster.call("cancel", first)
    await_reason(cluster, reader, "mount it")
    (SCRATCH / "unmounted").rename(SHARED)
    ending(cluster, reader, 0, "whole\n")
verdict(True, "the job waited for its folder")
