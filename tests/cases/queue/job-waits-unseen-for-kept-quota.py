#!/usr/bin/env python3
"""A job that waits for memory must say why, and `--time` must not count the wait.

A job holds 200 of its tenant's 300 MiB when its node crashes. It is restored, gets past all that it had done, and frees the memory. A second job of
0.1 s then asks for 150 MiB, of 298 free. It is shown as running, with no reason, and is ended with 124 by `--time 10s`.
SUSPEND=1 suspends the first job and gives the second no limit: it then waits for as long as the first is suspended. CONTROL=1 leaves out the crash."""
import os
import time
from pathlib import Path

from queue_common import CONTROL, info, must
from rig import Cluster, build, cannot_tell, until, verdict

NEEDS, SUSPEND = build(Path(__file__).with_name("needs.c"), "-pthread"), os.environ.get("SUSPEND")
with Cluster(nodes=3, cpus=1) as cluster:
    must(cluster, "tenant", "set", "default", "--max-memory", "300MiB")
    first = cluster.detach(NEEDS, "--", "hold-mib", 200, "say", 0, *["sleep-ms", 100, "spin", 20] * 80, "hold-mib", 1, "say", 1, "checkpoint", 0, "sleep-ms", 999_000)
    until(lambda: cluster.call("logs", first)[1], 30)
    time.sleep(8)
    if not CONTROL:
        cluster.kill(cluster.listing("threads", first)[0]["node"])
    if not until(lambda: cluster.call("logs", first)[1].count("\n") == 2, 120):
        cannot_tell("the first job did not go on")
    if SUSPEND:
        must(cluster, "suspend", first)
    second, reasons = cluster.detach(*([] if SUSPEND else ["--time", "10s"]), NEEDS, "--", "hold-mib", 150), set()
    until(lambda: reasons.add((it := info(cluster, second))["waiting"]) or it["exit_status"] is not None, 90)
    ended = info(cluster, second)
verdict(ended["exit_status"] == 0, f"the second job is {ended['state']} with status {ended['exit_status']} after {ended['running_s']:.0f} s; its reasons were {reasons}")
