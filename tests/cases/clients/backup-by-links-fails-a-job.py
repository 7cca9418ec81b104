#!/usr/bin/env python3
"""While a job runs, someone makes a hard link to its input in a shared folder, as `cp -al` does for a snapshot.

No byte of the input has changed, nor its size or time of modification, so the job should go on (D3). It fails with 125, and says
that the input was changed or removed. CONTROL=1 makes no link.
"""
# Expected to fail.
import os

from rig import Cluster, verdict
from store_rig import CONTROL, SHARED, allowing

(SHARED / "ref.fa").write_text("ACGT\n")
with allowing(Cluster()) as cluster:
    job = cluster.detach(f"--input={SHARED.as_uri()}/ref.fa", "--with=sleep", "--with=cat", "bash", "--", "-c", "sleep 5; cat ref.fa")
    if not CONTROL:
        os.link(SHARED / "ref.fa", SHARED / "snapshot.fa")
    status, _, err = cluster.call("wait", job)
    out = cluster.call("logs", job)[1]
verdict((status, out) == (0, "ACGT\n"), f"the job gave {status}, {out!r} and {err!r}")
