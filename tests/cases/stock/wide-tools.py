#!/usr/bin/env python3
"""With --cpus, `bwa mem | samtools sort`, minimap2 and xz write what they do natively, while they are moved and killed."""
from stock_rig import compare, make_reads, mixed_cluster, native, need, verdict

need("bwa", "samtools", "minimap2", "xz")
make_reads(30_000, 150)
native("bwa", "index", "ref.fa")
inputs = [f"--input=ref.fa.{ending}" for ending in ("amb", "ann", "bwt", "pac", "sa")] + ["--input=reads.fq", "--input=ref.fa"]
tools = [f"--with={it}" for it in ("bwa", "samtools", "minimap2", "xz", "cksum")]
script = """set -eo pipefail
bwa mem -t 3 -K 500000 ref.fa reads.fq | samtools sort -@ 3 -m 2M -o out.bam -
minimap2 -t 3 -x sr -a ref.fa reads.fq | cksum
xz -T3 -3 --block-size=500KiB < reads.fq > reads.xz
xz -T3 -d < reads.xz | cksum"""
with mixed_cluster(cpus=3) as cluster:
    compare(cluster, ["--cpus", 3, *inputs, *tools], ["bash", "-c", script], ["out.bam", "reads.xz"])
verdict(True, "their output and files are those of a native run")
