#!/usr/bin/env python3
# Expected to fail.
"""etcd's file touches its quota once (2 GiB, lowered here to 16 MiB), while the catalog itself is tiny: a tenant submits and cancels jobs with long arguments.
The cluster should come back once the old revisions are dropped. Instead etcd's alarm stays raised, no controller can lead, and restarting everything does not help."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("jobs.c"))
etcd = os.environ.get("TIDEWATER_ETCD") or shutil.which("etcd", path=f"{BIN.parent}:{os.environ['PATH']}")
wrapper = SCRATCH / "small-etcd"
wrapper.write_text(f'#!/bin/sh\nexec {etcd} "$@" --quota-backend-bytes={16 << 20}\n')
wrapper.chmod(0o755)
os.environ["TIDEWATER_ETCD"] = str(wrapper)

with Cluster(nodes=2, heads=3) as cluster:
    answers = lambda: cluster.call("jobs", limit=5)[0] == 0
    for count in range(400):
        status, job, _ = cluster.call("run", "--detach", program, "--", "tick", 1, "x" * 125_000, "y" * 125_000, limit=8)
        if status != 0 or cluster.call("cancel", "--force", job.strip(), limit=8)[0] != 0:
            break
    else:
        verdict(True, "the quota never stopped the cluster")
    if until(answers, 30):
        verdict(True, "the cluster came back by itself")
    heads = [name for name in cluster.commands if not name.startswith("node")]
    cluster.kill(*heads)
    cluster.start(*heads)
    if until(answers, 30):
        verdict(False, "the cluster stood still until every head was restarted")
    print(cluster.log("head0").splitlines()[-1])
    verdict(False, f"after {count} jobs no controller leads, even after a restart of every head")
