#!/usr/bin/env python3
"""The example's array and merge give the native alignments in S3, though a node is killed under them, and an earlier run left another sample."""
import subprocess

from genome_rig import EXAMPLE, SAMPLES, check_merged, environment, make_study
from stores_rig import SCRATCH, Cluster, S3Server, allowing, ending, until, verdict

server = S3Server()
make_study(server.bucket / "study")
server.put(f"study/aligned/{SAMPLES}.bam", (SCRATCH / "0.bam").read_bytes())
with allowing(Cluster(cpus=0.7, memory="4GiB"), server.endpoint) as cluster:
    merge = subprocess.check_output([EXAMPLE / "submit.sh", "s3://bucket/study", str(SAMPLES)], env=environment(cluster), stdin=subprocess.DEVNULL, text=True).strip()
    busy = until(lambda: [node["name"] for node in cluster.listing("nodes") if node["threads"]], 30)[0]
    cluster.kill(busy)
    cluster.start(busy)
    ending(cluster, merge, 0)
    check_merged(server.bucket / "study")
verdict(True, "the merged alignments are the native ones")
