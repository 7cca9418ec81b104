#!/usr/bin/env python3
"""A script runs two programs that spawn. Each one's children are that program, with its arguments, variables and folder.

A program that the script has written is in no other thread, so its spawn is refused."""
from pathlib import Path

from rig import SCRATCH, Cluster, build, verdict

for name in ("one", "two"):
    build(Path(__file__).with_name("whereabouts.c"), f'-DNAME="{name}"').rename(SCRATCH / name)
(SCRATCH / "data").mkdir()
(SCRATCH / "data/file").touch()
script = "MODE=a ./one x; (cd data; MODE=b ../two y); cp one /tmp/copy; /tmp/copy z || echo $?"
with Cluster(nodes=2, cpus=1) as cluster:
    status, out, err = cluster.call("run", "--input", "one", "--input", "two", "--input", "data", "--with", "cp", "bash", "--", "-ec", script)
lines = out.splitlines()
verdict(status == 0 and lines[:4] == 2 * ["one x a home"] + 2 * ["two y b data"] and lines[5:] == ["5"] and "wrote that file" in lines[4],
        f"the job ended with {status}, and printed {lines} {err[-300:]!r}")
