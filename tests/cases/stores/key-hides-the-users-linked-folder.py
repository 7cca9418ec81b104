#!/usr/bin/env python3
"""A key that leads through its user's link follows that, and hides none of the files beside it."""
from stores_rig import SCRATCH, Cluster, S3Server, allowing, verdict

server, work = S3Server(), SCRATCH / "work"
for key in "data/ref.fa", "far/ref.fa":
    server.put(key, f"{key}\n".encode())
work.mkdir()
for link, target in ("data", "batch-2"), ("far", "../elsewhere"):
    (work / target).mkdir()
    (work / target / "a.fq").write_text("read\n")
    (work / link).symlink_to(target)
with allowing(Cluster(nodes=2, cpus=1), server.endpoint) as cluster:
    # Together they share a base name, and have only their keys.
    for folders in ["data"], ["far"], ["data", "far"]:
        script = "".join(f"echo {it}/*.fq; cat {it}/ref.fa;" for it in folders)
        got = cluster.call("run", *(f"--input=s3://bucket/{it}/ref.fa" for it in folders), "sh", "--", "-c", script, cwd=work)
        if got[:2] != (0, "".join(f"{it}/a.fq\n{it}/ref.fa\n" for it in folders)):
            verdict(False, f"with {folders}, run gave {got}")
verdict(True, "the job found both the objects and its user's files")
