#!/usr/bin/env python3
"""A rule's pattern matches only the declared input, with status 0, if it has braces or a quoted space."""
from client_rig import CONTROL, workflow_as_native

one, two = ("data/*.fq data/*.fastq", "run*/*.fq") if CONTROL else ("data/*.{{fq,fastq}}", "'run 1'/*.fq")
workflow_as_native({"data/a.fq": "a\n", "data/b.fq": "b\n", "data/c.fastq": "c\n", "run 1/d.fq": "d\n", "run 1/e.fq": "e\n", "Snakefile": f"""
rule gather:
    input: "data/a.fq", "data/c.fastq", "run 1/d.fq"
    output: "one", "two"
    shell: "cat {one} > one; cat {two} > two"
"""}, "one", "two")
