#!/usr/bin/env python3
# Expected to fail.
"""`fetch --apply-in` must finish a move to a folder outside, which an earlier `fetch` has saved aside. CONTROL=1 leaves that one out."""
import os

from rig import SCRATCH, Cluster, missed, verdict

work, archive = SCRATCH / "work", SCRATCH / "archive"
work.mkdir()
archive.mkdir()
(work / "reads").write_text("reads\n")
os.environ["XDG_STATE_HOME"] = str(SCRATCH / "state")
with Cluster(nodes=2, cpus=1) as cluster:
    job = cluster.detach("--input=../archive", "mv", "--", "reads", "../archive/", cwd=work)
    if cluster.call("wait", job)[0] != 0:
        missed("the first job has not succeeded")
    if not os.environ.get("CONTROL"):
        cluster.call("fetch", job, cwd=work)
    status, _, err = cluster.call("fetch", "--apply-in=../archive", job, cwd=work)
verdict((archive / "reads").exists(), f"fetch gave {status} and {err!r}")
