#!/usr/bin/env python3
"""A tenant's job names a file with a terminal escape and a newline in it. `fetch` must defuse both, as the tables do.
Otherwise the tenant drives the administrator's terminal, and adds a path of its choice to a list that scripts read.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

HERE = pathlib.Path(__file__).resolve().parent


def tenant(cluster, name, *quota):
    cluster.call("tenant", "add", name, *quota)
    config = SCRATCH / f"{name}.toml"
    config.write_text(cluster.call("tenant", "token", name, "--config")[1])
    return config


program = build(HERE / "ordinary.c")
with Cluster(nodes=2) as cluster:
    name = "\x1b]0;title\x07\n/etc"
    job = cluster.detach(program, "--", "leave", name, config=tenant(cluster, "mallory"))
    cluster.call("wait", job)
    status, out, err = cluster.call("fetch", job, "--output-dir", "results")
    verdict(status == 0 and "\x1b" not in out + err and "/etc" not in out.splitlines(), f"fetch printed {out + err!r}")
