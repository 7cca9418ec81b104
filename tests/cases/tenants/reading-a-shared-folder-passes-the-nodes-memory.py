#!/usr/bin/env python3
"""A tenant runs 40 ordinary jobs on two nodes of 256 MiB. Each reads a large file from a shared folder, from front to back, with `cksum`.

A node and its workers keep within its `--memory` (O13).
Instead the node's own process holds a buffer of 4 MiB for each range that any job reads ahead, and counts none of them.
With CONTROL=1 the jobs read /dev/zero.
"""
# Expected to fail.
import time
from pathlib import Path

from rig import SCRATCH, Cluster, verdict
from tenants_rig import CONTROL, tenant


def private_mib(pid: int) -> int:
    try:
        return sum(int(line.split()[1]) for line in Path(f"/proc/{pid}/status").read_text().splitlines() if line.startswith("RssAnon")) >> 10
    except OSError:
        return 0


shared = SCRATCH / "shared"
shared.mkdir()
with (shared / "large").open("wb") as file:
    file.truncate(1 << 30)
with Cluster(nodes=2, cpus=2, memory="256MiB") as cluster:
    lab = tenant(cluster, "lab", "--max-threads", 40, "--max-memory", "320MiB", "--stores", shared.as_uri())
    for _ in range(40):
        cluster.detach("--queue", "--input", f"{shared.as_uri()}/large", "cksum", "--", *["/dev/zero" if CONTROL else "large"] * 20, config=lab)
    peak, deadline = (0, 0), time.time() + 15
    while time.time() < deadline and peak[0] < 400:
        for node in cluster.nodes:
            each = list(map(private_mib, cluster.family(node)))
            peak = max(peak, (sum(each), each[0]))
        time.sleep(0.1)
    verdict(peak[0] <= 256, f"a node and its workers held {peak[0]} MiB at once, of which the node's own process had {peak[1]} MiB")
