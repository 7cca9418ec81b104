#!/usr/bin/env python3
"""A rule that adds to an existing file finds the profile's own `tidewater-lengths` among the workflow's files."""
from client_rig import CONTROL, workflow_as_native

workflow_as_native({"trial1": "10\n", "trial2": "20\n", **({} if CONTROL else {"run.log": "started\n"}), "Snakefile": """
rule merge:
    input: "trial1", "trial2"
    output: "merged"
    shell: "cat t* > {output} 2>> run.log"
"""}, "merged")
