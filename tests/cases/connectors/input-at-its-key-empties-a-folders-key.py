#!/usr/bin/env python3
"""The inputs are `runs/7/`, `runs/7/x` and `ref/x`, all of one bucket. The last two share a base name, so they go by their keys.
The job must still find all of `runs/7`. CONTROL=1 leaves `ref/x` out."""
from rig import Cluster, cannot_tell, verdict
from s3 import S3Server
from store_cases import CONTROL, allowing

server = S3Server()
for key in "runs/7/x", "runs/7/y", "ref/x":
    server.put(key, b"1\n")
inputs = ["runs/7/", "runs/7/x"] + ([] if CONTROL else ["ref/x"])
with allowing(Cluster(nodes=2), server.endpoint) as cluster:
    status, out, err = cluster.call("run", *(f"--input=s3://bucket/{it}" for it in inputs), "ls", "--", "runs/7/")
if status != 0:
    cannot_tell(f"the job gave {status}, with {err!r}")
verdict(out.split() == ["x", "y"], f"in runs/7 the job found {out.split()}, with the notices {err!r}")
