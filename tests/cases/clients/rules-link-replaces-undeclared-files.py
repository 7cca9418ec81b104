#!/usr/bin/env python3
"""A rule changes an undeclared file of the project, as it does locally. But no link that a rule has made lets it write outside the project.

With CONTROL=1 the rules make no links.
"""
from client_rig import CONTROL, PROJECT, snakemake, text_of, write
from rig import SCRATCH, Cluster, verdict

link = ": " if CONTROL else "ln -s"
write({"home/notes": ""}, SCRATCH)
write({"samples.tsv": "the user's\n", "Snakefile": f"""
rule second:
    input: "one"
    output: "two"
    log: "a.log"
    shell: "{link} . a.log; echo spoilt > samples.tsv; mkdir -p cache; echo orders > cache/.bash_profile; touch two"
rule first:
    output: "one"
    shell: "{link} ../home cache; touch one"
"""})
with Cluster(nodes=2, cpus=1) as cluster:
    status, err = snakemake(PROJECT, cluster)
table, planted = text_of(PROJECT / "samples.tsv"), (SCRATCH / "home/.bash_profile").exists()
verdict(table == "spoilt\n" and not planted, f"Snakemake gave {status}; the undeclared table reads {table!r}; a dot file was written outside the project: {planted}")
