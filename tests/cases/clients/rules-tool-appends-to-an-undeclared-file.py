#!/usr/bin/env python3
"""A rule's tool itself opens an undeclared file to add to it. The file must gain the line."""
from client_rig import workflow_as_native

workflow_as_native({"notes.txt": "a year of notes\n", "tool": "#!/bin/sh\necho done >> notes.txt\n", "Snakefile": """
rule step:
    output: "out"
    shell: "./tool > {output}"
"""}, "notes.txt")
