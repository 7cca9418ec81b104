#!/usr/bin/env python3
"""The distribution's own bwa indexes a genome and aligns reads as it does natively, while it is moved and killed."""
from stock_rig import compare, make_reads, mixed_cluster, need, verdict

need("bwa")
make_reads(30_000, 150)
index = [f"ref.fa.{ending}" for ending in ("amb", "ann", "bwt", "pac", "sa")]
with mixed_cluster(cpus=0.1) as cluster:
    compare(cluster, ["--input", "ref.fa"], ["bwa", "index", "-a", "bwtsw", "ref.fa"], index)
with mixed_cluster(cpus=0.5) as cluster:
    compare(cluster, [f"--input={file}" for file in [*index, "reads.fq"]], ["bwa", "mem", "-t", 2, "-K", 500_000, "ref.fa", "reads.fq"])
verdict(True, "bwa's index and alignments are those of a native run")
