#!/usr/bin/env python3
"""A step that reads earlier steps' results from its `--outdir` sees only the declared one, and succeeds."""
from client_rig import CONTROL, workflow_as_native

workflow_as_native({"results/a.txt": "1\n", "results/b.txt": "2\n", "report": "#!/bin/sh\ncat $2/*.txt\n", "Snakefile": f"""
rule report:
    input: "results/a.txt"
    output: "summary"
    shell: "./report {'--dir' if CONTROL else '--outdir'} results > summary"
"""}, "summary")
