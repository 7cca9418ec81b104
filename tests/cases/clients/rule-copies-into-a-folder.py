#!/usr/bin/env python3
"""A rule that copies its result into an existing folder fails, since the job has no such folder."""
from client_rig import CONTROL, workflow_as_native

workflow_as_native({"backup/old": "", "Snakefile": f"""
rule keep:
    output: "out"
    shell: "echo 1 > out; cp out {'backup/out' if CONTROL else 'backup/'}"
"""}, "out", "backup/out")
