#!/usr/bin/env python3
"""A rank follows a pointer that another rank of its job sent it. As PROMISES.md says, it reaches that rank's memory if the two are on one node,
and faults if each has a process to itself."""
from pathlib import Path

from rig import Cluster, build, verdict

program = build(Path(__file__).with_name("aimed.c"))
fixed = ["--with", "/usr/bin/python3"]
with Cluster(nodes=2) as cluster:
    cluster.call("drain", "node1")
    together, apart = [cluster.call("run", "-n", 2, *options, program, "--", "rank")[:2] for options in ([], fixed)]
verdict((together, apart) == ((0, "7\n"), (139, "")), f"in one process it gave {together}, and in two {apart}")
