#!/usr/bin/env python3
"""A job sums up its input folder, removes it, makes it anew with one file, and links to it. The link must show that file alone.

With CONTROL=1 the new folder has another name."""
from client_rig import CONTROL, PROJECT, write
from rig import Cluster, cannot_tell, verdict

write({"data/a.csv": "1\n", "data/b.csv": "2\n"})
new = "merged" if CONTROL else "data"
script = f"set -e; cat data/* > all.csv; rm -r data; mkdir {new}; mv all.csv {new}; ln -s {new} current; ls current/"
with Cluster(nodes=2, cpus=1) as cluster:
    tools = [f"--with={it}" for it in ("cat", "rm", "mkdir", "mv", "ln", "ls")]
    status, out, err = cluster.call("run", "--input=data", "--output-dir=out", *tools, "bash", "--", "-c", script, cwd=PROJECT, limit=240)
if status != 0:
    cannot_tell(err)
seen = sorted(it.name for it in PROJECT.glob("out/current/*"))
verdict(seen == out.split(), f"current/ had {out.split()} in the job and has {seen} here, and run said {err!r}")
