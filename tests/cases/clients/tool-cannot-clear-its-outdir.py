#!/usr/bin/env python3
"""A tool replaces the folder that follows `-o`, as `megahit -f` does. Snakemake has just made that folder, empty."""
import os

from client_rig import CONTROL, workflow_as_native

COMMAND = "rm -rf $(dirname {output}); ./tool -o asm" if os.environ.get("DIRNAME") else "./tool -o asm"
CLEAR = "" if CONTROL or os.environ.get("DIRNAME") else 'rm -rf "$2"'
workflow_as_native({"tool": f'#!/bin/bash\nset -e\n{CLEAR}\nmkdir -p "$2"\necho contigs > "$2/final.fa"\n', "Snakefile": f"""
rule assemble:
    output: "asm/final.fa"
    shell: "{COMMAND}"
"""}, "asm/final.fa")
