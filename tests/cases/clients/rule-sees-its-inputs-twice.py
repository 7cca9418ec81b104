#!/usr/bin/env python3
"""A Snakemake rule reads `raw/a.txt` and `raw/b.txt`, writes a part for each in the workflow's folder, and joins `*.txt` there.

Rules need no change (D10). But a job also has each input under its base name, so the pattern matches those too. The output has
every row twice, and Snakemake succeeds. CONTROL=1 uses a pattern that only the parts match.
"""
# Expected to fail.
from client_rig import CONTROL, workflow_as_native

workflow_as_native({"raw/a.txt": "1\n", "raw/b.txt": "2\n", "Snakefile": f'''
rule join:
    input: "raw/a.txt", "raw/b.txt"
    output: "all.tsv"
    shell: "for f in {{input}}; do sort $f > part-$(basename $f); done; cat {"part-" if CONTROL else ""}*.txt > {{output}}; rm part-*"
'''}, "all.tsv")
