#!/usr/bin/env python3
# Expected to fail.
# Needs root.
"""With default settings, one tenant's job must not stop another tenant's.

Two tenants are added with no flags. A job of one prints without end, as a program with a stuck loop does, until the controller's disk is full.
The other tenant's job, which prints 1 MiB, should still run. Instead it waits for as long as the first tenant keeps its output.

Cause: `add_tenant` (controller/src/state/tenants.rs) sets no limit on storage, and `check_storage` (state/storage.rs) compares nothing with the
disk's size or keeps a part of it for others. CONTROL=1 gives the first tenant `--max-storage`."""
from guards_rig import CONTROL, ORDINARY, tenant
from rig import Cluster, build, cannot_tell, missed, until, verdict

program, cluster = build(ORDINARY), Cluster(nodes=2, cpus=1)
(cluster.folder / "head0").mkdir()
cluster.wrappers["head0"] = ["unshare", "-m", "sh", "-c", 'mount -t tmpfs -o size=400m disk "$0" && exec "$@"', cluster.folder / "head0"]
with cluster:
    noisy, other = tenant(cluster, "noisy", *(["--max-storage", "32MiB"] if CONTROL else [])), tenant(cluster, "other")
    if cluster.call("run", program, "--", "print", 1024, config=other, limit=120)[0] != 0:
        cannot_tell("the other tenant's job fails even alone")
    job = cluster.detach(program, "--", "print", 1 << 30, config=noisy)
    if not until(lambda: any(it["ended_at"] or "cannot be stored" in (it["waiting"] or "") for it in cluster.listing("jobs", job)), 240):
        missed("the printing job was neither stopped nor held up")
    status, out, err = cluster.call("run", program, "--", "print", 1024, config=other, limit=20)
verdict((status, len(out)) == (0, 1 << 20), f"the other tenant's job gave {status} and {len(out)} bytes: {' '.join(err.split())}")
