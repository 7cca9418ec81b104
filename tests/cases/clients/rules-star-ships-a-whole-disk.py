#!/usr/bin/env python3
"""`$(dirname {input})/*/` (or `/*`) with an input in /data/me ships all of /data.

The command is split at `)`, so `/*` becomes a pattern. It matches /data, which "holds an input". The job here shows that it has another project's file.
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
# A variable that held the plain path would name the file, and so have it shipped.
os.environ["PROBE"] = f"x{data}/others/unrelated"
write({"Snakefile": f"""
rule join:
    input: "{data}/me/reads"
    output: "all"
    shell: "for d in $(dirname {{input}})/{'reads*' if CONTROL else '*'}/; do cat $d/a.txt; done > {{output}}; if [ -e $(echo $PROBE | cut -c2-) ]; then echo shipped $PROBE >> {{output}}; fi"
"""})
with Cluster(nodes=2, cpus=1) as cluster:
    status, err = snakemake(PROJECT, cluster)
verdict((status, text_of(PROJECT / "all")) == (0, "1\n"), f"status {status}, and the rule wrote {text_of(PROJECT / 'all')!r}")
