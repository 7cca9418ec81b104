#!/usr/bin/env python3
"""In a named folder of over 4 MiB, `find -type f` takes links for files, and walks a link to a folder."""
from client_rig import CONTROL, PROJECT, workflow_as_native
from rig import SCRATCH

for folder in PROJECT, SCRATCH / "native":
    (folder / "runs").mkdir(parents=True)
    (folder / "runs/latest").symlink_to("2")
workflow_as_native({"runs/1/a.fq": "a\n", "runs/2/b.fq": "x" * ((1 if CONTROL else 5) << 20), "Snakefile": """
rule samples:
    output: "list"
    shell: "find runs -type f -name '*.fq' | sort > {output}"
"""}, "list")
