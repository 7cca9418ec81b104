#!/usr/bin/env python3
"""A bash script of pipelines, subshells, FIFOs, links, traps and timeouts prints what it does natively, while it is moved and killed."""
from stock_rig import HERE, compare, mixed_cluster, need, verdict

commands = ["cat", "diff", "gzip", "head", "ln", "ls", "mkfifo", "mktemp", "mv", "paste", "rm", "sed", "seq", "sh", "sha256sum",
            "sleep", "sort", "stat", "tail", "tee", "timeout", "touch", "wc", "xargs", "xz", "yes"]
need(*commands)
with mixed_cluster(cpus=0.5) as cluster:
    compare(cluster, [f"--with={command}" for command in commands], [HERE / "pipelines.sh", 60], ["late.xz"])
verdict(True, "the script's output and file are those of a native run")
