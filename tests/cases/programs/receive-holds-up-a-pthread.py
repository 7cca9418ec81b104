#!/usr/bin/env python3
"""One OS thread waits for a message that comes only once another of its rank has sent one. The job must end, as it would under `mpirun`."""
from pathlib import Path

from rig import Cluster, build, verdict

program = build(Path(__file__).with_name("helper-sends.c"), "-pthread")
with Cluster(nodes=2, cpus=1) as cluster:
    for way in ["new", "woken", "sleeps", "spins"]:
        status, _, err = cluster.call("run", "-n", 2, program, "--", way, limit=40)
        if status != 0:
            verdict(False, f"with the helper {way!r}, the status was {status}: {err}")
verdict(True, "each job ended")
