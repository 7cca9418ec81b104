#!/usr/bin/env python3
"""etcd's file reaches its quota (lowered here to 16 MiB), while the catalog itself is tiny: a tenant submits and cancels jobs with long arguments.
The cluster must drop the old revisions and come back by itself, each time."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("jobs.c"))
etcd = os.environ.get("TIDEWATER_ETCD") or shutil.which("etcd", path=f"{BIN.parent}:{os.environ['PATH']}")
wrapper = SCRATCH / "small-etcd"
wrapper.write_text(f'#!/bin/sh\nexec {etcd} "$@" --quota-backend-bytes={16 << 20}\n')
wrapper.chmod(0o755)
os.environ["TIDEWATER_ETCD"] = str(wrapper)

with Cluster(nodes=2, heads=3) as cluster:
    def times_full():
        return max(cluster.log(f"etcd{index}").count("reached its quota") for index in range(3))

    for count in range(1000):
        status, job, _ = cluster.call("run", "--detach", program, "--", "tick", 1, "x" * 125_000, "y" * 125_000, limit=8)
        if status != 0 or cluster.call("cancel", "--force", job.strip(), limit=8)[0] != 0:
            if not until(lambda: cluster.call("jobs", limit=5)[0] == 0, 30):
                verdict(False, f"after {count} jobs no controller leads")
        if times_full() >= 2:
            break
    else:
        cannot_tell("the quota was not reached twice")
    until(lambda: cluster.listing("jobs"), 30)
    status, out, err = cluster.call("run", program, "--", "tick", 1)
    verdict((status, out) == (0, "tick 0\n"), f"after etcd had twice been full, a job had status {status} {err.strip()}")
