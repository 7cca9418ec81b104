#!/usr/bin/env python3
"""A Snakemake rule reads its input through `<(zcat reads.gz)`, as many do.

The profile ships the programs that a command names, and rules need no change (D10). But zcat is a script that executes gzip,
which is not shipped. The rule reads nothing, writes a count of 0, and Snakemake succeeds.
CONTROL=1 writes `gzip -dc`.
"""
# Expected to fail.
import gzip

from client_rig import CONTROL, PROJECT, need, workflow_as_native
from rig import SCRATCH

need("zcat")
for folder in PROJECT, SCRATCH / "native":
    folder.mkdir(exist_ok=True)
    (folder / "reads.gz").write_bytes(gzip.compress(b"A\nC\nG\nT\n"))
workflow_as_native({"Snakefile": f'''
rule count:
    input: "reads.gz"
    output: "count.txt"
    shell: "wc -l < <({"gzip -dc" if CONTROL else "zcat"} {{input}}) > {{output}}"
'''}, "count.txt")
