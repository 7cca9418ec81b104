#!/usr/bin/env python3
# Needs root.
"""The shared folder hangs on one node of three. A job that has finished publishes 20 short files there.

The other nodes can write, so the job should end (F14, D5), and say meanwhile what it waits for (C9). But each call that goes to
that node is given 15 minutes, and the node is then as likely to be chosen again. The job does not end, and names no node or
trouble. CONTROL=1 lets the folder answer.
"""
# Expected to fail.
from network_folder import mounted

# isort: split
from rig import SCRATCH, Cluster, verdict
from store_rig import CONTROL, SHARED, about, allowing

cluster, hung = Cluster(), SHARED.with_suffix(".hung")
with mounted(SHARED, SCRATCH / "view") as view:
    cluster.wrappers["node2"] = ["unshare", "-m", "sh", "-c", f'mount --bind {view} {SHARED} && exec "$@"', "sh"]
    with allowing(cluster):
        job = cluster.detach(f"--output={SHARED.as_uri()}/out", "--with=sleep", "bash", "--", "-c", "sleep 3; for i in {1..20}; do echo $i > $i.txt; done")
        try:
            if not CONTROL:
                hung.touch()
            status, why, count = cluster.call("wait", job, limit=120)[0], about(cluster, job).get("waiting"), len(list(SHARED.glob("out/*.txt")))
        finally:
            hung.unlink(missing_ok=True)
verdict((status, count) == (0, 20), f"within 120 s the job gave {status} and published {count} of 20 files, saying {why!r}")
