#!/usr/bin/env python3
"""A folder in S3 has all its objects under its key, though one of them, or a file of its user's there, is an input too."""
from stores_rig import SCRATCH, Cluster, S3Server, allowing, expect, verdict

server = S3Server()
for name in "a.fq", "sheet.csv":
    server.put(f"runs/7/{name}", b"read\n")
folder, sheet, command = "--input=s3://bucket/runs/7/", "--input=s3://bucket/runs/7/sheet.csv", ["sh", "--", "-c", "echo runs/7/*"]
with allowing(Cluster(nodes=2, cpus=1), server.endpoint) as cluster:
    for inputs in (folder, sheet), (sheet, folder):
        expect(cluster, [*inputs, *command], 0, "runs/7/a.fq runs/7/sheet.csv\n")
    (SCRATCH / "runs/7").mkdir(parents=True)
    (SCRATCH / "runs/7/notes").touch()
    expect(cluster, [folder, "--input=runs/7/notes", *command], 0, "runs/7/a.fq runs/7/notes runs/7/sheet.csv\n")
verdict(True, "the folder was whole")
