#!/usr/bin/env python3
# Needs root.
"""Of three nodes, one lacks the shared folder, and on another it hangs. Ranks on all of them must still read an input there."""
from network_folder import mounted

# isort: split
import hashlib
import os

from rig import SCRATCH, Cluster, cannot_tell, until, verdict
from store_rig import SHARED, about, allowing

RANKS, DATA = 6, os.urandom((9 << 20) + 5)
(SHARED / "data").write_bytes(DATA)
cluster, hung = Cluster(cpus=1), SHARED.with_suffix(".hung")
with mounted(SHARED, SCRATCH / "view") as view:
    for node, mount in ("node0", "-t tmpfs none"), ("node1", f"--bind {view}"):
        cluster.wrappers[node] = ["unshare", "-m", "sh", "-c", f'mount {mount} {SHARED} && exec "$@"', "sh"]
    with allowing(cluster):
        job = cluster.detach("-n", RANKS, f"--input={SHARED.as_uri()}/data", "--with=sleep", "--with=md5sum", "bash", "--", "-c", "sleep 5; md5sum data")
        try:
            hung.touch()
            if not until(lambda: {"node0", "node1"} & {it["node"] for it in cluster.listing("threads", job)}, 60):
                cannot_tell("no rank ran on a node in trouble")
            status, why, out = cluster.call("wait", job, limit=150)[0], about(cluster, job).get("waiting"), cluster.call("logs", job)[1]
        finally:
            hung.unlink()
verdict((status, out) == (0, f"{hashlib.md5(DATA).hexdigest()}  data\n" * RANKS), f"the job gave {status} and {out!r}, saying {why!r}")
