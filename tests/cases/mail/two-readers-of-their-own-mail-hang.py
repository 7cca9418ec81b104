#!/usr/bin/env python3
"""Two pthreads take their own rank's messages until they are told that the sender has ended. Neither may take the other for a sender for ever.
With CONTROL=1 there is one reader."""
import os
from pathlib import Path

from rig import Cluster, build, verdict

program = build(Path(__file__).with_name("drains-its-own-mail.c"))
readers = 1 if os.environ.get("CONTROL") else 2
with Cluster(nodes=2, cpus=2) as cluster:
    answers = [cluster.call("run", *options, program, "--", readers, limit=90) for options in ([], ["--cpus", 2])]
verdict(all(it[:2] == (0, "10 tasks\n") for it in answers), f"on one core and on two, it gave {answers}")
