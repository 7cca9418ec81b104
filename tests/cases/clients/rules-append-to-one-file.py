#!/usr/bin/env python3
"""Rules that run at once add lines to two undeclared files, of which one is new. Each line must arrive once."""
from client_rig import workflow_as_native

workflow_as_native({"notes.txt": "a year of notes\n", "Snakefile": """
rule all:
    input: expand("{n}.done", n=range(4))
    output: "all"
    shell: "sort notes.txt logs/new.txt > {output}"
rule step:
    output: "{n}.done"
    shell: "mkdir -p logs; echo {wildcards.n} | tee -a logs/new.txt >> notes.txt; echo again >> ./notes.txt; touch {output}"
"""}, "all", "tidewater-lengths")
