#!/usr/bin/env python3
"""A thread's messages can use what it has reserved and does not use (QUEUE.md, `--reserve`).

Two ranks each reserve 400 MiB of a node's 456, use 64, and pass one message of 64 MiB. CONTROL=1 leaves out `--reserve`."""
from queue_common import CONTROL, STEPS
from rig import Cluster, verdict

with Cluster(nodes=3, cpus=1, memory="512MiB") as cluster:
    status, _, errors = cluster.call("run", "-n", 2, *([] if CONTROL else ["--reserve", "400MiB"]), STEPS, "--", "pass-kib", 64 << 10)
verdict(status == 0, f"the job ended with {status}: {errors.strip()}")
