#!/usr/bin/env python3
"""A member that joins is sent a file that is past etcd's quota, and mostly old values. It must make room, and come to vote.
So that the others cannot shrink their files first, this member alone has a lower quota."""
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from etcd_members import database, outgrow_the_log, wrap_etcd
from rig import SCRATCH, Cluster, build, cannot_tell, until, verdict

QUOTA, FLAGS = 8 << 20, SCRATCH / "flags"


def leave_old_values(_):
    job = cluster.detach(program, "--", "tick", 1, "x" * 125_000, "y" * 125_000)
    cluster.call("cancel", "--force", job)
    cluster.call("rm", job)


program = build(Path(__file__).with_name("jobs.c"))
FLAGS.touch()
wrap_etcd(f"$(cat {FLAGS})", "", "")
with Cluster(nodes=1, heads=3) as cluster:
    until(lambda: cluster.call("health", "--wait", limit=10)[0] == 0, 90) or cannot_tell("the cluster did not start")
    while database(cluster, 0).stat().st_size < QUOTA + (1 << 20):
        # Many at once, since old values' room is used again every ten seconds.
        with ThreadPoolExecutor(12) as pool:
            list(pool.map(leave_old_values, range(48)))
    outgrow_the_log(cluster)
    cluster.kill("etcd2")
    FLAGS.write_text(f"--quota-backend-bytes={QUOTA}")
    cluster.start("etcd2")
    votes = until(lambda: "votes again" in cluster.log("etcd2").rpartition("Replace")[2] and "dropped" in cluster.log("etcd2"), 90)
    verdict(bool(votes) and cluster.call("health", "--wait", limit=120)[0] == 0, f"its supervisor last said: {cluster.log('etcd2')[-200:]!r}")
