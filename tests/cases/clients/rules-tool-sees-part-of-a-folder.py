#!/usr/bin/env python3
"""A rule's tool lists the folder of its input, which the command never names. It must find the undeclared file too."""
from client_rig import workflow_as_native

workflow_as_native({"data/a": "1\n", "data/b": "2\n", "tool": "#!/bin/sh\ncat ${1%/*}/*\n", "Snakefile": """
rule step:
    input: "data/a"
    output: "out"
    shell: "./tool {input} > {output}"
"""}, "out")
