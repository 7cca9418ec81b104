#!/usr/bin/env python3
"""Requests beyond quota are refused, and not overcommitted.

Two ranks reserve 350 MiB each of a quota of 700, on nodes of 512 MiB. Each has 200 MB of unreceived mail, which borrows from its reserve, and then
allocates 340 MiB too. CONTROL=1 leaves out `--reserve`."""
from pathlib import Path

from queue_common import CONTROL, info, must
from rig import Cluster, build, until, verdict

NEEDS = build(Path(__file__).with_name("needs.c"), "-pthread")
with Cluster(nodes=3, cpus=1, memory="512MiB") as cluster:
    must(cluster, "tenant", "set", "default", "--max-memory", "700MiB")
    job = cluster.detach("-n", 2, "--recovery", "thread", *([] if CONTROL else ["--reserve", "350MiB"]), NEEDS, "--",
                         "piece-kib", 50_000, "send", 4, "hold-mib", 340, "say", 0, "sleep-ms", 60_000, "hold-mib", 1, "receive", 4)
    until(lambda: cluster.call("logs", job)[1].count("\n") == 2 or info(cluster, job)["exit_status"] is not None, 60)
    held = [sum(int(line.split()[1]) for pid in cluster.family(node)[1:] for line in Path(f"/proc/{pid}/status").read_text().splitlines()
                if line.startswith("RssAnon")) >> 10 for node in cluster.nodes]
    shown = info(cluster, job)
verdict(sum(held) < 800, f"the job is {shown['state']} and charged {shown['memory_bytes'] >> 20} of 700 MiB, and its workers hold {held} MiB")
