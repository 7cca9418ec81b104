#!/bin/bash
# Fails unless each of $1 ranks has published the native alignments.
set -euo pipefail
cd s3/genomes
for ((rank = 0; rank < $1; rank++)); do
    samtools view aligned/$rank.bam | md5sum | cmp - sums/$rank >&2
done
