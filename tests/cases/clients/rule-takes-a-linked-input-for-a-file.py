#!/usr/bin/env python3
"""A rule's input is a link. In the job it is a file, so `readlink -f` gives the link's own name."""
# Expected to fail.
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
