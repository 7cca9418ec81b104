#!/bin/bash
# Makes up a genome and reads, puts them in the bucket, and aligns them natively. Ranks take six samples in turn.
set -euo pipefail
seed=$1 ranks=$2 samples=6
mkdir -p s3/genomes/{index,reads,sums}
python3 -c "import random; print('>one\n' + ''.join(random.Random($seed).choices('ACGT', k=12_000_000)))" > genome.fa
bwa index -p s3/genomes/index/genome genome.fa
for ((sample = 0; sample < samples; sample++)); do
    {
        wgsim -S $((${seed:0:8} + sample + 1)) -N 250000 -1 150 -e 0.005 genome.fa $sample.fq /dev/null > /dev/null
        bwa mem -t 4 -K 2000000 s3/genomes/index/genome $sample.fq | samtools sort -u | samtools view | md5sum > $sample.md5
    } &
done
for ((sample = 0; sample < samples; sample++)); do wait -n; done
for ((rank = 0; rank < ranks; rank++)); do
    ln $((rank % samples)).fq s3/genomes/reads/$rank.fq
    ln $((rank % samples)).md5 s3/genomes/sums/$rank
done
