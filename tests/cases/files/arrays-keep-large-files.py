#!/usr/bin/env python3
"""Each task of an array leaves a large file. They must outlive their tasks and a restart of the whole cluster, lie on no controller, and go with the array."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from large_files import PROGRAM, fetches_the_same, run_natively, stored_mib
from rig import Cluster, until, verdict

_, folder = run_natively("mix", 20, 0)
with Cluster(nodes=2) as cluster:
    job = cluster.detach("--array", "0-1", PROGRAM, "--", "mix", 20, 0)
    status = cluster.call("wait", job)[0]
    cluster.kill(*cluster.commands)
    cluster.start(*cluster.commands)
    health, is_same = cluster.call("health", "--wait")[0], fetches_the_same(cluster, job, folder, 2)
    passed_mib = sum(path.stat().st_size for path in (cluster.folder / "head0/output").iterdir()) >> 20
    cluster.call("rm", job)
    is_gone = until(lambda: stored_mib(cluster) < 1, 20)
    verdict((status, health, is_same, passed_mib, is_gone) == (0, 0, True, 0, True), f"{status=} {health=} {is_same=} {passed_mib=} {is_gone=}")
