#!/usr/bin/env python3
# Needs root.
"""A shared folder hangs, as NFS does when its server is away, while a job reads an input there.

`jobs` should say why the job waits (C9, D7). It shows it as running, with no reason, for as long as that lasts.
CONTROL=1 lets the folder answer.
"""
# Expected to fail.
from network_folder import mounted

# isort: split
import time

from rig import SCRATCH, Cluster, until, verdict
from store_rig import CONTROL, SHARED, about, allowing

hung = SCRATCH / "server.hung"
with mounted(SCRATCH / "server", SHARED), allowing(Cluster(nodes=2)) as cluster:
    (SHARED / "ref.fa").write_text("ACGT\n")
    job = cluster.detach(f"--input={SHARED.as_uri()}/ref.fa", "--with=sleep", "--with=cat", "bash", "--", "-c", "sleep 3; cat ref.fa")
    try:
        if not CONTROL:
            hung.touch()
        time.sleep(5)
        until(lambda: about(cluster, job)["waiting"] or about(cluster, job)["state"] == "succeeded", 75)
        shown = about(cluster, job)
    finally:
        hung.unlink(missing_ok=True)
verdict(shown["waiting"] or shown["state"] == "succeeded", f"the job is shown as {shown['state']}, with the reason {shown['waiting']!r}")
