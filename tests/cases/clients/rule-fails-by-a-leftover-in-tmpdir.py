#!/usr/bin/env python3
"""A rule's scratch file in $TMPDIR is still on this machine from a local run. It is shipped as an input, which the rule cannot write."""
import os

from client_rig import CONTROL, workflow_as_native
from rig import SCRATCH

NAME = f"{SCRATCH.name}.sorted"
os.environ["TMPDIR"] = "/tmp"
try:
    workflow_as_native({"in": "b\na\n", "Snakefile": f"""
rule unique:
    input: "in"
    output: "out"
    shell: "sort -o $TMPDIR/{NAME} {{input}}; uniq $TMPDIR/{NAME} > {{output}}{f'; rm $TMPDIR/{NAME}' if CONTROL else ''}"
"""}, "out")
finally:
    if os.path.exists(f"/tmp/{NAME}"):
        os.unlink(f"/tmp/{NAME}")
