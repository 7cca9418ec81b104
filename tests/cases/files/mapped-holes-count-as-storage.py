#!/usr/bin/env python3
"""A sparse result is mapped, and is longer than its tenant's limit on storage. Its holes must take no storage, also if the job is cancelled.
A write into them must be refused once it would not fit, and all that was taken must be delivered."""
from pathlib import Path

from rig import SCRATCH, Cluster, build, until, verdict

program, lost = build(Path(__file__).with_name("mapped-result.c")), []
with Cluster(nodes=2, cpus=1) as cluster:
    for tenant, words in {"exits": ["sparse"], "cancelled": ["sparse", "pause"], "writes": ["write"]}.items():
        cluster.call("tenant", "add", tenant, "--max-storage", "20MiB")
        (folder := SCRATCH / tenant).mkdir()
        job = cluster.detach("--tenant", tenant, program, "--", *words)
        until(lambda job=job: cluster.call("logs", job)[1], 120)
        if tenant == "cancelled":
            cluster.call("cancel", job, limit=120)
        status = cluster.call("wait", job, limit=120)[0]
        fetched = cluster.call("fetch", job, cwd=folder, limit=120)[0]
        files = {it.name: it.read_bytes() for it in folder.iterdir()}
        found = (status, fetched, len(files.get("mapped", "")), sum(it.count(1) for it in files.values()))
        wanted = (130 * (tenant == "cancelled"), 0, (100 << 20) + 5, int(cluster.call("logs", job)[1]))
        if found != wanted or words[0] == "sparse" and not all(files["mapped"][at] for at in [1 << 20, 50 << 20, -1]):
            lost.append(f"{tenant}: {found} and not {wanted}")
verdict(not lost, "; ".join(lost) or "all that was taken was delivered")
