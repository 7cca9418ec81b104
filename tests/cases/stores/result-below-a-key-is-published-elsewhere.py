#!/usr/bin/env python3
"""A key is a real folder: `find` enters it, and a result keeps its name there. A walk of the working folder finds each input once."""
from stores_rig import SCRATCH, Cluster, S3Server, allowing, demand, verdict

server, work, other = S3Server(), SCRATCH / "work", SCRATCH / "other"
work.mkdir()
other.mkdir()
for name in "a.fq", "b.fq":
    server.put(f"runs/7/{name}", b"read\n")
script = "find . -name '*.fq' | wc -l; find runs/7 -name '*.fq' | wc -l > runs/7/count; find . -name count"
with allowing(Cluster(nodes=2, cpus=1), server.endpoint) as cluster:
    for cwd, folder, flags in (work, work, []), (other, server.bucket, ["--output=s3://bucket/"]):
        got = cluster.call("run", "--input=s3://bucket/runs/7/", *flags, "sh", "--", "-c", script, cwd=cwd)
        found = {str(it.relative_to(folder)): it.read_text() for it in folder.rglob("count")}
        demand(got[:2] == (0, "2\n./runs/7/count\n") and found == {"runs/7/count": "2\n"}, f"run gave {got}, and left {found} in {folder}")
verdict(True, "the result was published and fetched under its key")
