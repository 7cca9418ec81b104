#!/usr/bin/env python3
"""Inputs, links in them, commands and time zones are in a job what they are natively, however they were named."""
import os
import tempfile

from client_rig import PROJECT, native, write
from rig import Cluster, verdict

write({name: f"{name}\n" for name in ("a/x", "b/x", "lib/y", "work/data/deep/z")})
work = PROJECT / "work"
for name, target in {"inside": "deep/z", "absolute": work / "data/deep", "outside": "../../a/x", "dangling": "none", "deep/up": ".."}.items():
    (work / "data" / name).symlink_to(target)
os.environ["TZ"] = "Asia/Tokyo"
SCRIPTS = {
    f"cat {PROJECT}/a/x {PROJECT}/b/x": [PROJECT / "a/x", PROJECT / "b/x"],
    "cat ../lib/y; find ../a": ["../lib/y", "../a"],
    "find . -name z; cat data/{inside,outside,absolute/up/inside}; find data/{inside,absolute,dangling} -type l": ["."],
    "mkdir z && find . -name z -type d; rmdir z": ["data/deep/z"],
    "cat ../work/data/inside": [".."],
    "date -d @0 +%H; echo a | gzip | zcat": [],
}
wrong = {}
with Cluster(nodes=2) as cluster:
    commands = [f"--with={name}" for name in ("cat", "find", "mkdir", "rmdir", "date", "zcat")]
    for script, inputs in SCRIPTS.items():
        got = cluster.call("run", "--env=TZ", *commands, *(f"--input={it}" for it in inputs), "bash", "--", "-ec", script, cwd=work)
        if got[:2] != native("bash", "-ec", script, cwd=work):
            wrong[script] = got
    with tempfile.NamedTemporaryFile(dir="/tmp") as file:
        write({file.name: '#!/bin/bash -e\ncd "${0%/*}"; echo 42 > result.txt\n'})
        got = cluster.call("run", "--output-dir", PROJECT, file.name)
        if not any(PROJECT.glob("outside.job-*/tmp/result.txt")):
            wrong["a script in /tmp itself"] = got
verdict(not wrong, f"these differ from a native run: {wrong}")
