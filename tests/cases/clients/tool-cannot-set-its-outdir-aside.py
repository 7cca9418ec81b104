#!/usr/bin/env python3
"""A rule sets its output folder aside if that exists. Snakemake has just made it, empty. With CONTROL=1 the rule removes it instead."""
from client_rig import CONTROL, workflow_as_native

workflow_as_native({"Snakefile": f"""
rule assemble:
    output: "asm/final.fa"
    shell: "if [ -d asm ]; then {'rm -r asm' if CONTROL else 'mv asm asm.bak'}; fi; mkdir asm; echo contigs > asm/final.fa"
"""}, "asm/final.fa")
