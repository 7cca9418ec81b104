#!/usr/bin/env python3
# Expected to fail.
"""After a burst of 1 s a tenant has a tenth of the leader's time, and it cannot keep the leader busy.

A tenant within small quotas runs one ordinary job with `--output`. Each rank leaves 4,000 symbolic links to one long link that loops. That takes
the job a moment, and under 2 MiB of storage. The leader then computes for minutes, even once the job and its tenant have been removed.
Each such job takes another thread, and holds no quota meanwhile. With 150 of them on two cores, one leader after another loses its term.

Cause: choosing the names to publish (controller/src/stores/names.rs) runs `links::follow` (output/links.rs) several times for each link, at
40 passes over 4 KiB. That is in `block_in_place`, which nothing charges, bounds or cancels. CONTROL=1 makes the looping link short."""
from guards_rig import CONTROL, HERE, cpu_seconds, tenant
from listings import job_row
from rig import SCRATCH, Cluster, build, missed, until, verdict

MOST_S, WATCHED_S = 5, 20
program, shared = build(HERE / "looping-links.c"), SCRATCH / "shared"
shared.mkdir()
with Cluster(nodes=2, cpus=1) as cluster:
    lab = tenant(cluster, "lab", "--max-threads", 8, "--max-memory", "128MiB", "--max-storage", "16MiB", "--stores", shared.as_uri())
    job = cluster.detach("-n", 8, "--output", f"{shared.as_uri()}/", program, "--", 4000, 0 if CONTROL else 800, config=lab)
    if not until(lambda: any(it["ended_at"] or "being published" in (it["waiting"] or "") for it in cluster.listing("jobs", job)), 120):
        missed(f"the job did not finish: {cluster.listing('jobs', job)}")
    before_s = cpu_seconds(cluster, "head0")
    until(lambda: cpu_seconds(cluster, "head0") > before_s + 1 or job_row(cluster, job)["ended_at"], 10)
    for words in ["cancel", "--force", job], ["rm", job], ["tenant", "remove", "lab"]:
        cluster.call(*words)[0] == 0 or missed(f"`{words[0]}` failed")
    before_s = cpu_seconds(cluster, "head0")
    until(lambda: cpu_seconds(cluster, "head0") > before_s + MOST_S, WATCHED_S)
    used_s = cpu_seconds(cluster, "head0") - before_s
verdict(used_s <= MOST_S, f"within {WATCHED_S} s after the job and its tenant were removed, the idle leader used {used_s:.1f} s of CPU")
