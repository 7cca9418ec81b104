#!/usr/bin/env python3
"""Snakemake runs each step of the example as a job, and gets the native alignments."""
import subprocess

from genome_rig import EXAMPLE, SAMPLES, check_merged, environment, make_study, need
from stores_rig import SCRATCH, Cluster, demand, verdict

need("snakemake")
make_study(SCRATCH / "study")
with Cluster(cpus=0.7, memory="4GiB") as cluster:
    words = ["snakemake", "--snakefile", EXAMPLE / "Snakefile", "--profile", EXAMPLE / "profile"]
    done = subprocess.run(words, cwd=SCRATCH / "study", env=environment(cluster), stdin=subprocess.DEVNULL, capture_output=True, text=True, check=False)
    demand(done.returncode == 0, done.stderr[-2000:])
    jobs = sorted((job["name"], job["state"]) for job in cluster.listing("jobs"))
    demand(jobs == [("align", "succeeded")] * SAMPLES + [("merge", "succeeded")], f"the cluster ran {jobs}")
    check_merged(SCRATCH / "study")
verdict(True, "the merged alignments are the native ones")
