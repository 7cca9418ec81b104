#!/bin/bash
# Aligns this rank's reads over and over, until the Unix time $1, with $2 threads or one. Every round must give the native alignments.
set -euo pipefail
rank=$TIDEWATER_RANK
while ((EPOCHSECONDS < ${1%.*})); do
    bwa mem -t ${2:-1} -v 1 -K 2000000 index/genome reads/$rank.fq | samtools sort -m 64M -T /tmp/sort -o $rank.bam
    [ "$(samtools view $rank.bam | md5sum)" = "$(< sums/$rank)" ]
done
echo answer native
