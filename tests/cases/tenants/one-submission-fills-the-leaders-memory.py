#!/usr/bin/env python3
"""A tenant with the least of quotas submits a job whose one input is a shared folder of 10,000 empty files, under a name of 250,000 letters.

The request is within the 256 KiB of a description. It must be refused, or run, at little cost to the leader (I14).
Instead the leader copies the name for each file before it checks the list's size, and takes gigabytes. The tenant may have 64 such requests under way.
This case kills the leader at 2 GiB.
With CONTROL=1 the name is short.
"""
# Expected to fail.
from rig import SCRATCH, Cluster, build, verdict
from tenants_rig import CONTROL, ORDINARY, MemoryWatch, ask, digest_of, tenant

program, shared = build(ORDINARY), SCRATCH / "shared"
shared.mkdir()
for number in range(10_000):
    (shared / str(number)).touch()
with Cluster(nodes=2) as cluster:
    lab = tenant(cluster, "lab", "--max-threads", 1, "--max-memory", "32MiB", "--max-storage", "16MiB", "--stores", shared.as_uri())
    cluster.call("run", program, config=lab)
    watch = MemoryWatch(cluster, ["head0"], 2048)
    stores = {"inputs": [{"name": "a" * (8 if CONTROL else 250_000), "url": shared.as_uri() + "/"}]}
    status, _ = ask(cluster, lab, "POST", "/v1/jobs", {"key": "one", "name": "ordinary", "program": digest_of(cluster, program), "ranks": 1, "stores": stores})
    verdict(status is not None and watch.peaks["head0"] < 300, f"the request got {status}, and the leader's memory rose to {watch.peaks['head0']} MiB")
