#!/usr/bin/env python3
"""`$(dirname {input})/*/` with an input in /data/me gives the local result, and another project's file in /data is never sent.

Needs to make a folder in `/`. With CONTROL=1 the pattern is `reads*/`.
"""
# Needs root.
import atexit
import os
import shutil
import tempfile
from pathlib import Path

from client_rig import CONTROL, PROJECT, snakemake, text_of, write
from rig import Cluster, skip, verdict

if not os.access("/", os.W_OK):
    skip("it cannot make a folder in /")
data = Path(tempfile.mkdtemp(prefix="case-data-", dir="/"))
atexit.register(shutil.rmtree, data)
write({"me/reads/a.txt": "1\n", "others/unrelated": "x\n"}, data)
write({"Snakefile": f"""
rule join:
    input: "{data}/me/reads"
    output: "all"
    shell: "for d in $(dirname {{input}})/{'reads*' if CONTROL else '*'}/; do cat $d/a.txt; done > {{output}}"
rule pry:
    input: "{data}/me/reads"
    output: "pried"
    shell: "cat {data}/others/unrelated > {{output}} || true"
"""})
with Cluster(nodes=2, cpus=1) as cluster:
    status, err = snakemake(PROJECT, cluster)
    pried, err = snakemake(PROJECT, cluster, "--keep-incomplete", "pried")
if not pried or "x" in text_of(PROJECT / "pried") or f"--input {data}/others/unrelated" not in err:
    verdict(False, f"a rule that reads the other project's file gave {pried} and {text_of(PROJECT / 'pried')!r}: {err[-500:]}")
verdict((status, text_of(PROJECT / "all")) == (0, "1\n"), f"status {status}, and the rule wrote {text_of(PROJECT / 'all')!r}")
