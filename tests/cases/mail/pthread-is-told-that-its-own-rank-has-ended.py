#!/usr/bin/env python3
"""A pthread that waits for its own rank's message lets the others run, and is told that the sender has ended only once none of them can send."""
from pathlib import Path

from rig import Cluster, build, verdict

program = build(Path(__file__).with_name("reads-its-own-mail.c"))
with Cluster(nodes=2, cpus=2) as cluster:
    answers = [cluster.call("run", *options, program) for options in ([], ["--cpus", 2])]
verdict(all(it[:2] == (0, "done\n") for it in answers), f"on one core and on two, it gave {answers}")
