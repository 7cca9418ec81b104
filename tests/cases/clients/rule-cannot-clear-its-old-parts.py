#!/usr/bin/env python3
"""A rule empties its undeclared folder with `rm -rf` and fills it anew. The next rule must not find the old part.

With CONTROL=1 there is no old part."""
from client_rig import CONTROL, workflow_as_native

workflow_as_native({"in": "1\n2\n", **({} if CONTROL else {"parts/xac": "old\n"}), "Snakefile": """
rule gather:
    input: "done"
    output: "out"
    shell: "cat parts/* > {output}"

rule scatter:
    input: "in"
    output: "done"
    shell: "rm -rf parts; mkdir parts; split -l1 {input} parts/x; touch {output}"
"""}, "out")
