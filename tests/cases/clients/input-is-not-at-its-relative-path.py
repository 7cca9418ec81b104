#!/usr/bin/env python3
"""A user names inputs by relative paths: `../ref.fa`, `.`, and `hg38/hg38`. Each job opens its input by that same path.

Inputs are found by the relative path that named them (N12). None of these is, so each job fails after its upload.
CONTROL=1 names `hg38/other`.
"""
# Expected to fail.
from client_rig import CONTROL, PROJECT, write
from rig import Cluster, verdict

write(dict.fromkeys(["ref.fa", "work/a.fa", "work/hg38/hg38", "work/hg38/other"], "ACGT\n"))
cases = {"hg38/other": "hg38/other"} if CONTROL else {"../ref.fa": "../ref.fa", ".": "./a.fa", "hg38/hg38": "hg38/hg38"}
with Cluster(nodes=2) as cluster:
    missed = [given for given, path in cases.items() if cluster.call("run", "--input", given, "cat", "--", path, cwd=PROJECT / "work")[:2] != (0, "ACGT\n")]
verdict(not missed, f"these inputs were not found by their paths: {missed}")
