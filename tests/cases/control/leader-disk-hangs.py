#!/usr/bin/env python3
"""Of three controllers, the one that leads gets a disk that never answers. Another must take over, so that jobs which print can end, and `health` must name the disk."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program, shim = build(Path(__file__).with_name("jobs.c")), SCRATCH / "sick_disk.so"
subprocess.run(["gcc", "-O2", "-shared", "-fPIC", Path(__file__).parent.parent / "state/sick_disk.c", "-o", shim], check=True)
cluster = Cluster(nodes=2, heads=3)
for head in "head0", "head1", "head2":
    cluster.env[head] = {"LD_PRELOAD": str(shim), "SICK_DISK": str(cluster.folder / f"{head}.sickness")}
with cluster:
    job = cluster.detach("-n", 2, program, "--", "tick", 60)
    until(lambda: "tick 1" in cluster.call("logs", job)[1], 30) or cannot_tell("the job did not start")
    link = cluster.call("dashboard")[1]
    leader = next(i for i, url in enumerate(cluster.urls) if link.startswith(url))
    (cluster.folder / f"head{leader}.sickness").write_text("h")
    status = cluster.call("wait", job, limit=90)[0]
    lines = sorted(cluster.call("logs", job, limit=20)[1].splitlines())
    if status != 0 or lines != sorted(2 * [f"tick {n}" for n in range(60)]):
        verdict(False, f"the job gave {status}, and {len(lines)} of 120 lines")
    is_named = lambda: f"disk of the controller at {cluster.peers.split(',')[leader]}" in "".join(cluster.call("health")[1:])
    verdict(until(is_named, 40), f"the job ended, and `health` says: {cluster.call('health')[1:]}")
