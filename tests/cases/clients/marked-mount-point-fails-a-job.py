#!/usr/bin/env python3
"""A shared folder is unmounted for a while under a running job. Its bare mount point holds a file `NOT_MOUNTED`, as many sites' do.

The job should wait, and go on (D3). It fails with 125, and says that its input was changed or removed. A rename stands for the
unmount here. CONTROL=1 leaves the mount point empty.
"""
# Expected to fail.
import time

from rig import SCRATCH, Cluster, verdict
from store_rig import CONTROL, SHARED, allowing

(SHARED / "ref.fa").write_text("ACGT\n")
with allowing(Cluster()) as cluster:
    job = cluster.detach(f"--input={SHARED.as_uri()}/ref.fa", "--with=sleep", "--with=cat", "bash", "--", "-c", "sleep 4; cat ref.fa")
    SHARED.rename(SCRATCH / "away")
    SHARED.mkdir()
    if not CONTROL:
        (SHARED / "NOT_MOUNTED").touch()
    time.sleep(10)
    SHARED.rename(SCRATCH / "bare")
    (SCRATCH / "away").rename(SHARED)
    status, _, err = cluster.call("wait", job)
    out = cluster.call("logs", job)[1]
verdict((status, out) == (0, "ACGT\n"), f"the job gave {status}, {out!r} and {err!r}")
