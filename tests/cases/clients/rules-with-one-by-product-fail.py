#!/usr/bin/env python3
# Expected to fail.
"""Two of Snakemake's jobs that run at once must succeed, though both leave an undeclared `Log.out`. CONTROL=1 runs them on this machine."""
import os

from rig import SCRATCH, Cluster, verdict
from snakemake_rig import snakemake

work = SCRATCH / "work"
work.mkdir()
(work / "Snakefile").write_text("""
rule all:
    input: "a.bam", "b.bam"
rule align:
    output: "{sample}.bam"
    shell: "echo {wildcards.sample} > Log.out; sleep 2; echo aligned > {output}"
""")
with Cluster(nodes=2, cpus=1) as cluster:
    status, printed = snakemake(work, None if os.environ.get("CONTROL") else cluster)
said = [line for line in printed.splitlines() if "in the way" in line or "Removing output" in line]
verdict(status == 0, f"Snakemake gave {status} and {said}, and left {sorted(os.listdir(work))}")
