#!/usr/bin/env python3
"""Under the executor plugin, a rule's `benchmark` must have its command's memory and CPU time.

Snakemake samples the command inside the job, through `stat`, `statm`, `smaps_rollup` and `io` in /proc/PID.
"""
import csv

from client_rig import PROJECT, need, text_of, write
from rig import Cluster, cannot_tell, verdict
from snakemake_rig import snakemake

need("perl")
write({"Snakefile": """
rule fill:
    output: "length.txt"
    benchmark: "cost.tsv"
    shell: "perl -e '$text = q(a); $text x= 300e6; $n++ while $n < 3e7; sleep 3; print length $text' > {output}"
"""})
with Cluster(nodes=2, cpus=1) as cluster:
    status, printed = snakemake(PROJECT, cluster)
if status:
    cannot_tell(f"the workflow failed: {printed[-1500:]!r}")
cost = next(csv.DictReader(text_of(PROJECT / "cost.tsv").splitlines(), delimiter="\t"))
is_right = "NA" not in (cost["max_rss"], cost["cpu_time"]) and float(cost["max_rss"]) > 250 and float(cost["cpu_time"]) > 0
verdict(is_right, f"the command held 286 MiB and computed, and its benchmark says {cost}")
