#!/usr/bin/env python3
"""Snakemake makes an output's folder, and assemblers refuse one that exists. So rules commonly remove it first."""
from client_rig import workflow_as_native

workflow_as_native({"reads": "b\na\n", "tmp/deep/old": "", "Snakefile": """
rule assemble:
    input: "reads"
    output: "asm/s1/contigs"
    shell: "rm -rf asm/s1 tmp; [ ! -e tmp ]; mkdir asm/s1 tmp; sort {input} > {output}; find tmp asm >> {output}; rmdir tmp; [ ! -e tmp ]"
"""}, "asm/s1/contigs")
