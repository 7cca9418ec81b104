#!/usr/bin/env python3
# Expected to fail.
"""A tenant within its quotas cannot exhaust the leader through the API.

A tenant with 64 MiB of storage runs an array whose 100 tasks each leave 4,000 empty files, and lists them four times at once, as four `fetch`es do.
The leader grows by several times the tenant's whole limit. So a tenant with a few GiB of storage, or with no limit, can have each leader in turn killed.

Cause: `Files::catch_up` (controller/src/output/reader.rs) keeps some 450 bytes for each file, `Listings` (output/listings.rs) keeps 16 such whatever their size,
and `files` (api/output.rs) copies all of one for each request. CONTROL=1 asks for the job's state instead."""
from guards_rig import CONTROL, HERE, Api, resident_mib, tenant
from rig import Cluster, build, missed, verdict

MOST_MIB = 256
program = build(HERE / "empty-results.c")
with Cluster(nodes=2, cpus=1) as cluster:
    lab = tenant(cluster, "lab", "--max-threads", 8, "--max-memory", "128MiB", "--max-storage", "64MiB")
    array = cluster.detach("--array", "1-100", program, config=lab)
    cluster.call("wait", array, limit=300)[0] == 0 or missed("the array did not succeed in time")
    apis, before_mib = [Api(cluster, lab) for _ in range(4)], resident_mib(cluster, "head0")
    try:
        for api in apis:
            api.connection.request("GET", f"/v1/jobs/{array}{'' if CONTROL else '/files'}", None, api.headers)
        replies = [api.connection.getresponse() for api in apis]
    except OSError as error:
        missed(f"a listing got no reply: {error!r}")
    grown_mib = resident_mib(cluster, "head0") - before_mib
verdict(grown_mib <= MOST_MIB, f"for a tenant with 64 MiB of storage, the leader grew by {grown_mib} MiB")
