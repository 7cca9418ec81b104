#!/usr/bin/env python3
"""The distribution's own minimap2 aligns long reads as it does natively, while it is moved and killed."""
from stock_rig import compare, make_reads, mixed_cluster, need, verdict

need("minimap2")
make_reads(2_000, 5_000)
with mixed_cluster(cpus=0.3) as cluster:
    compare(cluster, ["--input", "ref.fa", "--input", "reads.fq"], ["minimap2", "-a", "-K", "1M", "ref.fa", "reads.fq"])
verdict(True, "minimap2's alignments are those of a native run")
