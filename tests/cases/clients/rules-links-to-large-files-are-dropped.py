#!/usr/bin/env python3
"""A rule links a reference and its indexes into a folder, and the next rule lists that. The index of over 4 MiB is missing."""
from client_rig import CONTROL, workflow_as_native

workflow_as_native({"ref.fa": "ACGT\n", "ref.fa.fai": "small\n", "ref.fa.bwt": "x" * ((1 if CONTROL else 5) << 20), "Snakefile": """
rule count:
    input: "index"
    output: "list"
    shell: "ls {input} > {output}"

rule stage:
    input: "ref.fa"
    output: directory("index")
    shell: "mkdir {output}; ln -s $PWD/{input}* {output}/"
"""}, "list")
