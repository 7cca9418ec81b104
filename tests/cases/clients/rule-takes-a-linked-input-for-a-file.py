#!/usr/bin/env python3
"""A rule's input is a link. It is one in the job too, so `readlink -f` gives its target."""
from client_rig import PROJECT, workflow_as_native
from rig import SCRATCH

for folder in PROJECT, SCRATCH / "native":
    folder.mkdir(exist_ok=True)
    (folder / "current").symlink_to("v7")
workflow_as_native({"v7": "", "Snakefile": """
rule step:
    input: "current"
    output: "out"
    shell: "basename $(readlink -f {input}) > {output}"
"""}, "out")
