#!/usr/bin/env python3
"""A tenant with 16 MiB of storage runs `truncate -s 600M hole` with `--output` set to its shared folder. A thread may make 4,096 such files of 1 TiB.

Large files count against `--max-storage` (I6, I9), and a hole is free only because it takes no room. So it should stay a hole, as with `fetch`, or fail the job.
Instead the nodes write all of its zeros, at no charge, to a disk that other tenants' folders share. With CONTROL=1 the file is fetched into that folder.
"""
# Expected to fail.
from rig import SCRATCH, Cluster, verdict
from tenants_rig import CONTROL, MIB, tenant

shared = SCRATCH / "shared"
shared.mkdir()
with Cluster(nodes=2) as cluster:
    lab = tenant(cluster, "lab", "--max-threads", 1, "--max-memory", "64MiB", "--max-storage", "16MiB", "--stores", shared.as_uri())
    where = ["--output-dir", shared] if CONTROL else ["--output", shared.as_uri()]
    status = cluster.call("run", *where, "truncate", "--", "-s", "600M", "hole", config=lab, limit=150)[0]
    taken = sum(it.stat().st_blocks for it in shared.rglob("*")) * 512 // MIB
    verdict(status is not None and taken <= 32, f"the job ended with {status}, and its empty file takes {taken} MiB of the shared disk")
