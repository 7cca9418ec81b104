#!/usr/bin/env python3
"""Forks, shared memory, handlers, timers, epoll and links work as on Linux, in a dynamic program and a static one, while each is moved and killed."""
from stock_rig import compare, gcc, mixed_cluster, verdict

with mixed_cluster(cpus=0.5) as cluster:
    for linking in ("-pie", "-static-pie"):
        compare(cluster, ["--memory=400MiB"], [gcc("processes.c", f"processes{linking}", linking, "-lm"), 80])
verdict(True, "every check held")
