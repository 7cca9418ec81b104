#!/usr/bin/env python3
"""All three etcd members and one controller start on empty folders, and found a new cluster. The other two controllers still hold a finished job's output.
They must neither lead that cluster nor let its leader sweep their stores, and the output must be there when etcd's folders are back."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("jobs.c"))
with Cluster(nodes=2, heads=3) as cluster:
    job = cluster.detach(program, "--", "file", 1)
    if cluster.call("wait", job)[0] != 0 or cluster.call("health", "--wait")[0] != 0:
        cannot_tell("the job did not succeed")
    members = ["etcd0", "etcd1", "etcd2"]
    cluster.kill(*list(cluster.running))
    cluster.wipe("head0")
    for name in members:
        (cluster.folder / name).rename(cluster.folder / f"{name}.aside")
    cluster.start("head0", *members)
    if not until(lambda: cluster.listing("tenant", "list"), 60):
        cannot_tell("no new cluster was founded")
    cluster.start("head1", "head2")
    if cluster.call("health", "--wait", limit=12)[0] == 0:
        verdict(False, "the new cluster has taken over the old one's stores")
    cluster.kill("head0")
    if not until(lambda: all("belongs to cluster" in cluster.log(name) for name in ["head1", "head2"]), 60):
        verdict(False, "an old controller did not refuse to lead the new cluster")

    cluster.kill(*list(cluster.running))
    cluster.wipe("head0")
    for name in members:
        cluster.wipe(name)
        (cluster.folder / f"{name}.aside").rename(cluster.folder / name)
    cluster.start(*cluster.commands)
    until(lambda: cluster.listing("jobs"), 60)
    status, _, err = cluster.call("fetch", "--output-dir", SCRATCH / "out", job)
    verdict(status == 0, f"with etcd's folders back, fetch had status {status} {err.strip()}")
