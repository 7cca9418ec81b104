#!/usr/bin/env python3
"""A file changes under a private view whose stores were too scattered to follow. Using a page that may be stale must fail the job, and say why."""
from pathlib import Path

from rig import Cluster, build, verdict

program = build(Path(__file__).with_name("corners.c"))
with Cluster(nodes=2, cpus=1) as cluster:
    runs = {corner: cluster.call("run", program, "--", corner) for corner in ["scattered-and-read", "scattered-and-sent"]}
verdict(all(status == 1 and out == "1, \n" * 500 and "could not be followed" in err for status, out, err in runs.values()),
        f"{[(status, out[-20:], err[-200:]) for status, out, err in runs.values()]}")
