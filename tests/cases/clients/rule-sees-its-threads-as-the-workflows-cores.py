#!/usr/bin/env python3
"""A workflow splits its work into `workflow.cores` parts, and a rule joins them. It gives the same result as natively.

Cause: the plugin gave each job its own `threads` as `--cores`. The job reads the Snakefile again, so its rule had only the first part as input.
CONTROL=1 writes the number instead.
"""

import os

from rig import SCRATCH, Cluster, cannot_tell, verdict
from snakemake_rig import snakemake

SNAKEFILE = f"""
rule join:
    input: expand("part{{i}}", i=range({3 if os.environ.get("CONTROL") else "workflow.cores"}))
    output: "all"
    shell: "cat {{input}} > {{output}}"

rule part:
    output: "part{{i}}"
    localrule: True
    shell: "echo {{wildcards.i}} > {{output}}"
"""


def result_of(name, cluster):
    folder = SCRATCH / name
    folder.mkdir()
    (folder / "Snakefile").write_text(SNAKEFILE)
    status, printed = snakemake(folder, cluster)
    if status:
        cannot_tell(f"the workflow failed: {printed[-500:]}")
    return (folder / "all").read_text()


wanted = result_of("native", None)
with Cluster(nodes=2, cpus=1) as cluster:
    got = result_of("project", cluster)
verdict(
    got == wanted,
    f"natively the workflow leaves {wanted!r}, and with the plugin it succeeds and leaves {got!r}",
)
