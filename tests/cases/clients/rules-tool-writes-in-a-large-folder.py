#!/usr/bin/env python3
"""`tool results/` only writes in that folder, which is larger than the tenant's storage. Other rules do read a large folder, or only its names or sizes."""
import os

from client_rig import PROJECT, snakemake, text_of, write
from rig import SCRATCH, Cluster, verdict

write({"tool": "#!/bin/sh\nmkdir -p $1deep; echo new > $1deep/new.txt\n", "results/deep/old.txt": "", "db/deep/key": "42\n", "Snakefile": """
rule all:
    input: "names", "read", "size", "letters"
rule letters:
    output: "letters"
    shell: "echo red | grep -o 'r[a-z]*' > {output}"
rule write:
    output: "results/deep/new.txt"
    shell: "./tool results/ $PWD"
rule names:
    input: "results/deep/new.txt"
    output: "names"
    shell: "(cd results; echo *.b?m deep/*) > {output}"
rule read:
    output: "read"
    shell: "grep -rh --include=key 4 db > {output} || true"
rule size:
    output: "size"
    shell: "find db -type f -size +1M > {output} || true"
"""})
(PROJECT / "results/old.bam").write_bytes(os.urandom(40 << 20))
os.link(PROJECT / "results/old.bam", f"{PROJECT}.tar")
(PROJECT / "db/table").write_bytes(os.urandom(5 << 20))
with Cluster(nodes=2, cpus=1) as cluster:
    cluster.call("tenant", "add", "lab", "--max-storage", "38MiB")
    (SCRATCH / "lab.toml").write_text(cluster.call("tenant", "token", "lab", "--config")[1])
    cluster.config = SCRATCH / "lab.toml"
    status, err = snakemake(PROJECT, cluster)
got = [text_of(PROJECT / name) for name in ("results/deep/new.txt", "names", "read", "size")]
said = [line for line in err.splitlines() if "tidewater:" in line or "error:" in line]
verdict((status, got) == (0, ["new\n", "old.bam deep/new.txt deep/old.txt\n", "42\n", "db/table\n"]), f"Snakemake gave {status} and {got}: {said[:4]}")
