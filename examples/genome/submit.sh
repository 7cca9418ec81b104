#!/bin/bash
# Aligns COUNT samples as an array, merges them once all have succeeded, and prints the merge's job id.
#
#   ./submit.sh s3://bucket/study COUNT [CPUS]
#
# Each sample gets CPUS cores, or one. With -K, the alignments do not depend on that.
# The folder holds what `bwa index -p index/genome` made, and reads/0.fq.gz, reads/1.fq.gz and so on.
# It gains aligned/0.bam and so on, merged.bam and merged.bam.bai. A file:/// URL does as well.
set -euo pipefail
if [[ $# -lt 2 || $# -gt 3 || ! "$2 ${3:-1}" =~ ^[1-9][0-9]*\ [1-9][0-9]*$ ]]; then
    echo "usage: $0 URL COUNT [CPUS]" >&2
    exit 2
fi
data=${1%/} count=$2 cpus=${3:-1}

align=$(tidewater run --detach --name align --array "0-$((count - 1))" --cpus "$cpus" --with bwa --with samtools \
    --input "$data/index/" --input "$data/reads/" --output "$data/aligned/" \
    bash -- -o pipefail -c 'sample=$TIDEWATER_INDEX
        bwa mem -t $1 -K 10000000 -R "@RG\tID:$sample\tSM:$sample" index/genome reads/$sample.fq.gz |
            samtools sort -T /tmp/sort -o $sample.bam' align "$cpus")

# The samples are named, since an earlier run may have left others in the folder.
tidewater run --detach --name merge --after "$align" --with samtools \
    --input "$data/aligned/" --output "$data/" \
    bash -- -c "samtools merge merged.bam aligned/{0..$((count - 1))}.bam && samtools index merged.bam"
