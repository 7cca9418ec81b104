#!/usr/bin/env python3
# Writes gigabytes.
"""Jobs overwrite, truncate, map and copy large files at random, while they are moved and suspended, and nodes lose their disks.
With either kind of recovery, they must print and deliver what a native run does, and leave nothing else on the disks."""
import itertools
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from large_files import PROGRAM, fetches_the_same, run_natively, stored_mib
from rig import Cluster, cannot_tell, until, verdict

STEPS = 400
right, folder = run_natively("mix", STEPS, 0)
delivered_mib = sum(path.stat().st_size for path in folder.iterdir()) >> 20
with Cluster(nodes=3, cpus=1) as cluster:
    for recovery, ranks in ("thread", 1), ("job", 2):
        job = cluster.detach("-n", ranks, "--recovery", recovery, "--memory", "80MiB", "--checkpoint-every", "2s", PROGRAM, "--", "mix", STEPS, 20000)

        def lines(job=job):
            return cluster.call("logs", job)[1].splitlines()

        for blows, node in enumerate(itertools.cycle(cluster.nodes)):
            seen = len(lines())
            if seen >= ranks * (len(right.splitlines()) - 2) or not until(lambda seen=seen: len(lines()) > seen, 60):
                break
            cluster.call("move", job, "--to", node, "--rank", 0)
            if blows % 4 == 1:
                cluster.call("health", "--wait")[0] == 0 or verdict(False, cluster.call("health")[1])
                cluster.kill(node)
                cluster.wipe(node)
                cluster.start(node)
            elif blows % 4 == 3:
                cluster.call("suspend", job)
                until(lambda: all(it["state"] != "running" for it in cluster.listing("jobs")), 30)
                cluster.call("resume", job)
        status, _, err = cluster.call("wait", job)
        if status != 0 or sorted(lines()) != sorted(ranks * right.splitlines()):
            verdict(False, f"with {recovery} recovery the job had status {status}, and {len(lines())} lines: {err} {cluster.call('logs', job)[2]}")
        blows >= 4 or cannot_tell(f"the job ended after {blows} blows")
        cluster.call("health", "--wait")
        until(lambda ranks=ranks: stored_mib(cluster) < 2 * ranks * delivered_mib, 20) or verdict(False, f"{stored_mib(cluster)} MiB are stored")
        fetches_the_same(cluster, job, folder, ranks) or verdict(False, f"with {recovery} recovery the files differ")
        cluster.call("rm", job)
    until(lambda: stored_mib(cluster) < 1, 20)
    verdict(stored_mib(cluster) < 1, f"all files were right, and {stored_mib(cluster):.0f} MiB were left")
