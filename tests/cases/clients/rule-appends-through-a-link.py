#!/usr/bin/env python3
"""A rule adds to a file through a link, and then reads the file. It must not miss its own line."""
from client_rig import PROJECT, workflow_as_native
from rig import SCRATCH

for folder in PROJECT, SCRATCH / "native":
    folder.mkdir(exist_ok=True)
    (folder / "current").symlink_to("notes")
workflow_as_native({"notes": "1\n", "Snakefile": """
rule step:
    output: "out"
    shell: "echo 2 >> current; cat notes > {output}"
"""}, "out")
