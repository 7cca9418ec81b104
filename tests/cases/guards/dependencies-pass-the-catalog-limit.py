#!/usr/bin/env python3
# Expected to fail.
# Needs root.
"""A tenant has 128 MiB of the catalog, which every leader holds in memory, and no client takes more.

A tenant with the least of quotas fills that, and frees 256 KiB of it again. Then it queues jobs that each wait for 1,000 others, until it is refused.
About 36 fit, since an id takes 7 bytes. Instead hundreds are accepted: each is charged 512 bytes, and takes 7 KiB of the catalog and 40 KiB of the
leader's memory. The whole allowance would so come to 1.7 GiB and 10 GiB. Each of the 1,000 that ends rewrites all those records, in time that nobody is charged.

Cause: `submit` (controller/src/api/submit.rs) and `footprint_of` (state/storage_grants.rs) leave out `History::after`, and the edges in state/dependencies.rs.
CONTROL=1 gives each job the same ids as one argument."""
from itertools import count

from guards_rig import CONTROL, ORDINARY, Api, digest_of, tenant
from own_limits import keep_in_memory
from rig import Cluster, build, missed, verdict

OTHERS, ID_BYTES, FREED_KIB = 1000, 6, 256
keep_in_memory(2)
program, keys = build(ORDINARY), count()
with Cluster(nodes=2) as cluster:
    lab = tenant(cluster, "lab", "--max-threads", 1, "--max-memory", "32MiB", "--max-storage", "16MiB")
    cluster.detach(program, "--", "rest", config=lab)
    api, plain = Api(cluster, lab), {"name": "ordinary", "program": digest_of(cluster, program), "ranks": 1, "queue": True}

    def submit(**more):
        status, reply = api.ask("POST", "/v1/jobs", plain | more | {"key": str(next(keys))})
        return reply["id"] if status == 200 else None if "of the catalog" in str(reply) else missed(f"a submission gave {status}: {reply}")

    others, spare = [submit() for _ in range(OTHERS)], submit(args=["a" * 255_000])
    for size in 255_000, 10_000, 0:
        while submit(args=["a" * size]):
            pass
    cluster.call("cancel", spare, config=lab)
    cluster.call("rm", spare, config=lab)
    accepted, most = 0, 4 * (FREED_KIB << 10) // (OTHERS * ID_BYTES)
    while accepted <= most and (submit(args=["".join(others)]) if CONTROL else submit(after=others)):
        accepted += 1
    accepted or missed("no job fitted")
verdict(accepted <= most, f"{FREED_KIB} KiB of room took {accepted} jobs or more, whose lists of ids alone have {accepted * OTHERS * ID_BYTES >> 10} KiB")
