#!/usr/bin/env python3
"""A tenant runs a job with `--after` and an input whose URL has 70,000 letters. The job rightly fails, and its reason quotes the URL.

Whatever text a tenant chooses, the administrator's `tidewater jobs` must list every job (C9, O12).
Instead the command panics, for as long as that job is on record, which is 14 days. With CONTROL=1 the URL has 1,000 letters.
"""
# Expected to fail.
from rig import SCRATCH, Cluster, build, verdict
from tenants_rig import CONTROL, ORDINARY, tenant

program, shared = build(ORDINARY), SCRATCH / "shared"
shared.mkdir()
with Cluster(nodes=2) as cluster:
    lab = tenant(cluster, "lab", "--stores", shared.as_uri())
    first = cluster.detach(program, config=lab)
    cluster.call("run", "--after", first, "--input", f"{shared.as_uri()}/{'a' * (1000 if CONTROL else 70_000)}/in", program, config=lab, limit=20)
    status, out, err = cluster.call("jobs")
    verdict(status == 0 and first in out, f"the administrator's `jobs` gave {status} {' '.join(err.split())[:200]}")
