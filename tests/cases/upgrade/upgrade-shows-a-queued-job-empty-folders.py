#!/usr/bin/env python3
"""A job that 0.3.0 queued reads each sample's folder of a shared input, and one of those is empty. "A job keeps the answers of the release that admitted it", which showed it none.

With CONTROL=1 the cluster restarts as 0.3.0.
"""
import rig
from rig import SCRATCH, Cluster, build, verdict
from upgrade_rig import BARRIER, CONTROL, NEW, OLD, restart_as

rig.BIN, store = OLD, SCRATCH / "samples"
for name in "ab":
    (store / name).mkdir(parents=True)
(store / "a/reads").write_text("ACGT\n")
with Cluster(nodes=2) as cluster:
    cluster.call("tenant", "set", "default", "--stores", store.as_uri(), "--max-memory", "128MiB")
    script = "for it in samples/*; do read line < $it/reads; echo $line; done"
    job = cluster.detach("--after", cluster.detach(build(BARRIER)), f"--input={store.as_uri()}/", "sh", "--", "-ec", script)
    restart_as(cluster, OLD if CONTROL else NEW)
    cluster.call("tenant", "set", "default", "--max-memory", "8GiB")
    status, (_, out, err) = cluster.call("wait", job, limit=120)[0], cluster.call("logs", job)
verdict((status, out) == (0, "ACGT\n"), f"the job gave {status}, printed {out!r} and said {err!r}")
