#!/bin/bash
# Aligns COUNT samples as an array, merges them once all have succeeded, and prints the merge's job id.
#
#   ./submit.sh s3://bucket/study COUNT
#
# The folder holds what `bwa index -p index/genome` made, and reads/0.fq.gz, reads/1.fq.gz and so on.
# It gains aligned/0.bam and so on, merged.bam and merged.bam.bai. A file:/// URL does as well.
set -euo pipefail
if [[ $# != 2 || ! $2 =~ ^[1-9][0-9]*$ ]]; then
    echo "usage: $0 URL COUNT" >&2
    exit 2
fi
data=${1%/} count=$2

align=$(tidewater run --detach --name align --array "0-$((count - 1))" --with bwa --with samtools \
    --input "$data/index/" --input "$data/reads/" --output "$data/aligned/" \
    bash -- -o pipefail -c 'sample=$TIDEWATER_INDEX
        bwa mem -R "@RG\tID:$sample\tSM:$sample" index/genome reads/$sample.fq.gz |
            samtools sort -T /tmp/sort -o $sample.bam')

# The samples are named, since an earlier run may have left others in the folder.
tidewater run --detach --name merge --after "$align" --with samtools \
    --input "$data/aligned/" --output "$data/" \
    bash -- -c "samtools merge merged.bam aligned/{0..$((count - 1))}.bam && samtools index merged.bam"
