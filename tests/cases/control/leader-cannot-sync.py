#!/usr/bin/env python3
"""The leading controller's disk begins to fail every sync of a file, which is how a failed write shows behind the cache. Another must take over, so that jobs which print
can end. With the argument `control` it is another controller's disk."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

here = Path(__file__).resolve().parent
program = build(here / "jobs.c")
subprocess.run(["gcc", "-O2", "-shared", "-fPIC", here / "failing-syncs.c", "-o", SCRATCH / "syncs.so"], check=True)
cluster, heads = Cluster(nodes=2, heads=3), ["head0", "head1", "head2"]
for head in heads:
    cluster.env[head] = {"LD_PRELOAD": str(SCRATCH / "syncs.so"), "SICK_DISK": str(SCRATCH / head)}
with cluster:
    job = cluster.detach(program, "--", "tick", 40)
    until(lambda: "tick 1" in cluster.call("logs", job)[1], 30) or cannot_tell("the job did not start")
    link = cluster.call("dashboard")[1]
    sick = next(head for head, url in zip(heads, cluster.urls) if link.startswith(url) != bool(sys.argv[1:]))
    (SCRATCH / sick).touch()
    status, _, err = cluster.call("wait", job, limit=40)
    if status == 0:
        verdict(True, "the job ended")
    print(err.strip(), "| health:", cluster.call("health")[1].splitlines()[0])
    cluster.kill(sick)
    verdict(False, f"a job of 4 s had status {status} after 40 s, and {cluster.call('wait', job)[0]} once the leader was killed")
