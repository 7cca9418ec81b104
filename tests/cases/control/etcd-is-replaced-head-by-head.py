#!/usr/bin/env python3
"""The manual's way to upgrade etcd, while a job prints: each member in turn is restarted with the new program, and is sent a snapshot.
Then all three lose power. Nothing that was confirmed may be lost. NEXT_ETCD names the new program, which is otherwise the old one again."""
import os
from pathlib import Path

from etcd_members import outgrow_the_log
from rig import Cluster, build, until, verdict

TICKS, MEMBERS = 200, ["etcd0", "etcd1", "etcd2"]


def confirm(tenant):
    """Waits for all three to vote, and then has the catalog confirm one more write."""
    is_voting = lambda name: (cluster.folder / name / "voting").read_text() == str(cluster.running[name].pid)
    until(lambda: cluster.call("health", "--wait", limit=20)[0] == 0 and all(map(is_voting, MEMBERS)), 120) or verdict(False, f"no health before {tenant}")
    status, _, err = cluster.call("tenant", "add", tenant)
    status == 0 or verdict(False, f"{tenant} was refused: {err}")
    confirmed.add(tenant)


program, confirmed = build(Path(__file__).with_name("jobs.c")), {"default"}
with Cluster(nodes=2, heads=3) as cluster:
    confirm("first")
    outgrow_the_log(cluster)
    job = cluster.detach(program, "--", "tick", TICKS)
    for name in MEMBERS:
        cluster.kill(name)
        cluster.env[name] = {"TIDEWATER_ETCD": os.environ["NEXT_ETCD"]} if "NEXT_ETCD" in os.environ else {}
        cluster.start(name)
        confirm(f"after-{name}")
    heads = [*MEMBERS, "head0", "head1", "head2"]
    cluster.kill(*heads)
    cluster.start(*heads)
    confirm("last")
    status, out = cluster.call("wait", job, limit=180)[0], cluster.call("logs", job)[1]
    tenants = {tenant["name"] for tenant in cluster.listing("tenant", "list")}
    verdict((status, out, tenants) == (0, "".join(f"tick {nth}\n" for nth in range(TICKS)), confirmed),
            f"the job gave {status} and {len(out.splitlines())} lines, and the tenants are {sorted(tenants)}")
