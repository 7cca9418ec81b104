#!/usr/bin/env python3
"""A rule is run again on new data, and writes another index beside its output, as `samtools index` does. As in a local run, that replaces the old one, even if the user has edited it."""
from client_rig import PROJECT, snakemake, text_of, write
from rig import Cluster, verdict

write({"Snakefile": """
rule order:
    input: "reads"
    output: "sorted"
    shell: "sort {input} > {output}; wc -l < {output} > {output}.idx"
"""})
got = []
with Cluster(nodes=2, cpus=1) as cluster:
    for change in {"reads": "a\n"}, {"reads": "a\n" * 2}, {"reads": "a\n" * 3}, {"sorted.idx": "mine\n"}:
        write(change)
        got.append((snakemake(PROJECT, cluster, "--forceall")[0], text_of(PROJECT / "sorted.idx")))
verdict(got == [(0, "1\n"), (0, "2\n"), (0, "3\n"), (0, "3\n")], f"the runs gave {got}")
