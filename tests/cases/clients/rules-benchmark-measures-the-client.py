#!/usr/bin/env python3
"""Under Snakemake 7's profile, a rule's `benchmark` must not give the local client's memory and CPU time for the rule's. People size rules by it."""
import csv

from client_rig import PROJECT, need, snakemake, text_of, write
from rig import Cluster, cannot_tell, verdict

need("perl")
write({"Snakefile": """
rule fill:
    output: "length.txt"
    benchmark: "cost.tsv"
    shell: "perl -e '$text = q(a); $text x= 300e6; sleep 3; print length $text' > {output}"
"""})
with Cluster(nodes=2, cpus=1) as cluster:
    status, err = snakemake(PROJECT, cluster)
if status or text_of(PROJECT / "length.txt") != "300000000":
    cannot_tell(f"the workflow failed: {err[-300:]!r}")
cost = next(csv.DictReader(text_of(PROJECT / "cost.tsv").splitlines(), delimiter="\t"))
verdict(float(cost["s"]) >= 3 and cost["max_rss"] == cost["cpu_time"] == "NA" and "tidewater: the benchmark" in err, f"the command held 286 MiB, and its benchmark says {cost}")
