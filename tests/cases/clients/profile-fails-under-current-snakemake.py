#!/usr/bin/env python3
"""The profile serves current Snakemake too, through the executor plugin."""
from client_rig import PROFILE, PROJECT, text_of, write
from rig import Cluster, verdict
from snakemake_rig import snakemake

write({"Snakefile": 'rule greet:\n    output: "a.txt"\n    shell: "echo rank $TIDEWATER_RANK > {output}"\n'})
with Cluster(nodes=2, cpus=1) as cluster:
    status, printed = snakemake(PROJECT, cluster, how=("--profile", PROFILE))
verdict((status, text_of(PROJECT / "a.txt")) == (0, "rank 0\n"), f"{printed}\nSnakemake gave status {status}")
