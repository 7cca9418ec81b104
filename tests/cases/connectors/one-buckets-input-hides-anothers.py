#!/usr/bin/env python3
"""Where the keys of a job's inputs overlap, each path leads to the one object that has it, or the job is refused."""
from rig import Cluster, verdict
from s3 import S3Server
from store_cases import allowing

server = S3Server()
for key in "k/x", "k/y", "r/7/a", "r/7/b", "../other/k/x":
    server.put(key, key.encode() + b"\n")
with allowing(Cluster(nodes=2), server.endpoint) as cluster:
    for inputs, paths, expected in [
        (["bucket/k/x", "other/k/"], ["k/x"], None),
        (["bucket/k/y", "other/k/"], ["y", "k/y", "k/x"], ["k/y", "k/y", "../other/k/x"]),
        (["bucket/r/7/", "bucket/r/7/a"], ["a", "r/7/a", "r/7/b"], ["r/7/a", "r/7/a", "r/7/b"]),
    ]:
        for order in inputs, inputs[::-1]:
            status, out, err = cluster.call("run", *(f"--input=s3://{it}" for it in order), "cat", "--", *paths)
            is_refused = status == 125 and "s3://bucket/k/x" in err and "s3://other/k/x" in err
            if not ((status, out.split()) == (0, expected) if expected else is_refused):
                verdict(False, f"with {order}, {paths} gave {out.split()}, status {status} and {err!r}")
verdict(True, "two objects at one path were refused, and the rest were found at theirs")
