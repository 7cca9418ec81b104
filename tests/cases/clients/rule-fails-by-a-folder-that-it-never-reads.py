#!/usr/bin/env python3
"""A rule that only writes into a folder (`cp {input} results`, `fastqc -o results`) now uploads all of it, and fails by what else is there. It worked under 0.2.0.

WHAT=size (default): an earlier result is larger than the tenant's storage. WHAT=name: a file has a Latin-1 name.
WAY=word has the folder's name only in a message. WAY=tar has `tar -C raw .`, which is taken for a walk of the whole workflow. With CONTROL=1 the folder is plain.
"""
import os

from client_rig import CONTROL, PROJECT, snakemake, text_of, write
from rig import SCRATCH, Cluster, verdict

command = {"into": "cp {input} results", "word": "echo making results; cp {input} {output}",
           "tar": "tar cf /tmp/a.tar -C raw . ; tar xOf /tmp/a.tar > {output}"}[os.environ.get("WAY", "into")]
what = None if CONTROL else os.environ.get("WHAT", "size")
write({"results/old.txt": "1\n", "raw/new.txt": "2\n", "Snakefile": f"""
rule copy:
    input: "raw/new.txt"
    output: "results/new.txt"
    shell: "{command}"
"""})
if what == "size":
    (PROJECT / "results/old.bam").write_bytes(os.urandom(40 << 20))
elif what == "name":
    write({os.fsdecode(b"results/r\xe9sum\xe9"): "1"})
with Cluster(nodes=2, cpus=1) as cluster:
    cluster.call("tenant", "add", "lab", "--max-storage", "32MiB")
    (SCRATCH / "lab.toml").write_text(cluster.call("tenant", "token", "lab", "--config")[1])
    cluster.config = SCRATCH / "lab.toml"
    status, err = snakemake(PROJECT, cluster)
said = [line for line in err.splitlines() if "tidewater:" in line or "error:" in line]
verdict((status, text_of(PROJECT / "results/new.txt")) == (0, "2\n"), f"Snakemake gave {status}: {said[:2]}")
