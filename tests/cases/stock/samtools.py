#!/usr/bin/env python3
"""The distribution's own samtools sorts, compresses and counts alignments as it does natively, while it is moved and killed."""
from stock_rig import (
    SCRATCH,
    compare,
    expect,
    make_reads,
    mixed_cluster,
    native,
    need,
    verdict,
)

need("minimap2", "samtools")
make_reads(120_000, 150)
(SCRATCH / "in.sam").write_text(native("minimap2", "-ax", "sr", "ref.fa", "reads.fq"))
with mixed_cluster(cpus=0.3) as cluster:
    compare(cluster, ["--input", "in.sam"], ["samtools", "sort", "-@", 2, "-m", "4M", "-l", 9, "-o", "in.bam", "in.sam"], ["in.bam"])
    expect(cluster, ["--input", "in.bam", "samtools", "--", "view", "-c", "in.bam"], 0, native("samtools", "view", "-c", "in.bam"))
verdict(True, "samtools's file and count are those of a native run")
