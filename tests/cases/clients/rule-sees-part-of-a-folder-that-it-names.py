#!/usr/bin/env python3
"""A last rule waits for `results/summary` and archives the folder `results`. With the profile, the archive has only that one file, and Snakemake succeeds.

"Rules need no change: the job has ... the files and programs that its command names" (STORES.md). A named folder is not shipped, but exists in the job if
an input or output lies in it. So it is with `data/?`, `cd data; cat *` and `$PWD/data/*`. With CONTROL=1 the command says `results/*`.
"""
from client_rig import CONTROL, workflow_as_native

workflow_as_native({"results/summary": "s\n", "results/plot": "p\n", "results/table": "t\n", "Snakefile": f"""
rule archive:
    input: "results/summary"
    output: "all.tar", "contents"
    shell: "tar cf all.tar results{'/*' if CONTROL else ''}; tar tf all.tar | sort > contents"
"""}, "contents")
