#!/usr/bin/env python3
"""Runs each write in a folder that the user has made, and point `latest` at it. No two of those links may be merged."""
from client_rig import PROJECT, text_of
from rig import Cluster, verdict

with Cluster(nodes=2, cpus=1) as cluster:
    for run, options in ("one", []), ("two", []), ("three", ["--overwrite"]):
        (PROJECT / run).mkdir()
        script = f"mkdir -p {run}; echo {run} > {run}/result; echo {run} > {run}/{run}.csv; ln -sfn {run} latest"
        status, _, err = cluster.call("run", *options, "--with=mkdir", "--with=ln", "bash", "--", "-c", script, cwd=PROJECT)
        seen = {it.name: text_of(it) for it in PROJECT.glob("latest/*")}
        if status or seen != dict.fromkeys(["result", f"{run}.csv"], f"{run}\n") or "latest" in err:
            verdict(False, f"run {run} gave {status} and {err!r}, and latest has {seen}")
verdict(text_of(PROJECT / "one/result") == "one\n", "each link showed its own run's files")
