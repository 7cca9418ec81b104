#!/usr/bin/env python3
# Needs root.
"""Each machine has its own uid for the node, as the `useradd` in OPERATIONS.md lets it. A job publishes `result` with mode 0600, as
`mkstemp` and a rename do, and an array that is `--after` it reads that.

It should read all that the earlier job published. But one node's refused read is taken for the store's, so every task that
is not on the publishing node fails with 125. CONTROL=1 gives all nodes one uid.
"""
from connector_rig import CONTROL, SHARED, allowing, give_uids

# isort: split
from rig import Cluster, verdict

cluster, out = Cluster(), f"{SHARED.as_uri()}/out/"
give_uids(cluster, [61000] * 3 if CONTROL else [61000, 61001, 61002], umask="002")
with allowing(cluster):
    first = cluster.detach(f"--output={out}", "bash", "--", "-c", "umask 077; echo 1 > result")
    status, read, err = cluster.call("run", f"--after={first}", "--array=1-12", f"--input={out}", "cat", "--", "out/result", limit=40)
verdict((status, read) == (0, "1\n" * 12), f"the array gave {status}, with {err[-250:]!r}")
