#!/usr/bin/env python3
"""A rule declares dot files as its outputs, in the workflow's folder and in one that Snakemake makes. They must arrive under their names."""
from client_rig import workflow_as_native

workflow_as_native({"Snakefile": """
rule step:
    output: ".done", "results/.ok"
    shell: "echo 1 > .done; echo 2 > results/.ok"
"""}, ".done", "results/.ok")
