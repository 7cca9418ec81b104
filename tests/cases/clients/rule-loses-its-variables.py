#!/usr/bin/env python3
"""A workflow declares `envvars: "SEED"`, which Snakemake hands to every cluster's jobs, and a rule's command reads it.

Rules need no change (D10). But the profile passes no variable on, so the command takes its default, and Snakemake succeeds with
another result. CONTROL=1 gives the value as a parameter.
"""
# Expected to fail.
import os

from client_rig import CONTROL, workflow_as_native

os.environ["SEED"] = "7"
seed = "{params.seed}" if CONTROL else "${{SEED:-1}}"
workflow_as_native({"Snakefile": f'''
envvars: "SEED"

rule simulate:
    output: "seed.txt"
    params: seed=os.environ["SEED"]
    shell: "echo {seed} > {{output}}"
'''}, "seed.txt")
