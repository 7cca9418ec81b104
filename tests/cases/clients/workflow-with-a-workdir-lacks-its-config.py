#!/usr/bin/env python3
"""Under the plugin, a workflow with a `workdir` below its Snakefile has its config file, its included rules and its script."""
import os

from client_rig import PROJECT, text_of, write
from rig import SCRATCH, Cluster, verdict
from snakemake_rig import snakemake

os.environ["XDG_STATE_HOME"] = str(SCRATCH / "state")
write({
    "config.yaml": "sample: A\n",
    "Snakefile": 'configfile: "config.yaml"\nworkdir: "results"\ninclude: "rules/name.smk"\nrule all:\n    default_target: True\n    input: "name.txt"\n',
    "rules/name.smk": 'rule name:\n    output: "name.txt"\n    script: "../scripts/name.py"\n',
    "scripts/name.py": 'open(snakemake.output[0], "w").write(snakemake.config["sample"])\n',
})
with Cluster(nodes=2, cpus=1) as cluster:
    status, printed = snakemake(PROJECT, cluster)
result = text_of(PROJECT / "results/name.txt")
verdict((status, result) == (0, "A"), f"Snakemake gave {status} and {result!r}: {[it for it in printed.splitlines() if it.startswith('tidewater:')]}")
