#!/usr/bin/env python3
"""A tenant that may use one S3 endpoint queues jobs with `--after`. Each names an input in a bucket whose name has 250,000 letters.

SECURITY.md gives each tenant 128 MiB of the catalog, so the jobs must be refused by the time that they take that much (I14).
Instead all are accepted, since a job's stores are charged only for their inputs' names and keys. No request reaches the endpoint.
With CONTROL=1 the same letters are in the key.
"""
# Expected to fail.
from rig import Cluster, build, cannot_tell, verdict
from tenants_rig import CONTROL, MIB, ORDINARY, ask, digest_of, resident_mib, tenant

LONG = "a" * 250_000
program = build(ORDINARY)
with Cluster(nodes=2) as cluster:
    endpoint = f"http://127.0.0.1:{cluster.port + 99}"
    lab = tenant(cluster, "lab", "--max-threads", 1, "--max-memory", "32MiB", "--max-storage", "16MiB", "--stores", endpoint)
    first = cluster.detach(program, "--", "rest", config=lab)
    stores = {"inputs": [{"name": "in", "url": f"s3://bucket/{LONG}" if CONTROL else f"s3://{LONG}/key"}], "s3": {"endpoint": endpoint, "region": "here"}}
    job = {"name": "ordinary", "program": digest_of(cluster, program), "ranks": 1, "after": [first], "stores": stores}
    accepted = 0
    while accepted * len(LONG) < 400 * MIB and (reply := ask(cluster, lab, "POST", "/v1/jobs", job | {"key": str(accepted)}))[0] == 200:
        accepted += 1
    if reply[0] not in (200, 400, 409):
        cannot_tell(f"a submission gave {reply}")
    taken, on_disk = accepted * len(LONG) // MIB, (cluster.folder / "head0/catalog").stat().st_blocks * 512 // MIB
    verdict(taken <= 140, f"{accepted} jobs with {taken} MiB of URLs were accepted; the catalog's file has {on_disk} MiB, and the leader {resident_mib(cluster, 'head0')} MiB")
