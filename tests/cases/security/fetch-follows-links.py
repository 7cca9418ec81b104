#!/usr/bin/env python3
"""A tenant's job writes `data/config`, and the administrator fetches it into a folder where `data` is a link to somewhere else.
The file must be fetched, and nothing written outside the folder, even with --overwrite.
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
    job = cluster.detach(program, "--", "leave", "data/config", config=tenant(cluster, "mallory"))
    cluster.call("wait", job)
    results, elsewhere = SCRATCH / "results", SCRATCH / "elsewhere"
    results.mkdir(), elsewhere.mkdir()
    (results / "data").symlink_to(elsewhere)
    (elsewhere / "config").write_text("the administrator's\n")
    cluster.call("fetch", job, "--output-dir", results)
    cluster.call("fetch", job, "--output-dir", results, "--overwrite")
    written = sorted(path.name for path in elsewhere.iterdir() if "the job" in path.read_text())
    verdict(not written and (results / f"data.job-{job}/config").exists(), f"outside the folder, the job wrote {written}")
