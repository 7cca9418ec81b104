#!/usr/bin/env python3
"""A rule's output is a link to a folder of over 4 MiB that it names in `params`."""
from client_rig import CONTROL, workflow_as_native

workflow_as_native({"db/version": "7\n", "db/table": "x" * ((1 if CONTROL else 5) << 20), "Snakefile": """
rule stage:
    output: directory("work/db")
    params: "db"
    shell: "ln -sr {params} {output}"
"""}, "work/db/version")
