#!/usr/bin/env python3
"""`bwa mem | samtools sort` writes what it does natively, while it is moved and killed."""
from stock_rig import compare, make_reads, mixed_cluster, native, need, verdict

need("bwa", "samtools")
make_reads(30_000, 150)
native("bwa", "index", "ref.fa")
inputs = [f"--input=ref.fa.{ending}" for ending in ("amb", "ann", "bwt", "pac", "sa")] + ["--input=reads.fq"]
script = """set -eo pipefail
bwa mem -t 2 -K 500000 ref.fa reads.fq | samtools sort -@ 2 -m 2M -o out.bam -
samtools index out.bam
samtools view out.bam one:1000-90000 | wc -l"""
with mixed_cluster(cpus=0.4) as cluster:
    compare(cluster, [*inputs, "--with=bwa", "--with=samtools", "--with=wc"], ["bash", "-c", script], ["out.bam", "out.bam.bai"])
verdict(True, "the sorted alignments and their index are those of a native run")
