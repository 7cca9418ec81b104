#!/usr/bin/env python3
"""A job reads and publishes over HTTPS if its nodes trust the store's authority. If they do not, `run` fails and says why."""
import os

from stores_rig import MIB, Cluster, S3Server, allowing, demand, verdict

issuer = Cluster(nodes=0)
server = S3Server(keys=issuer.keys / "head0")
server.put("data", contents := os.urandom(9 * MIB + 1))
COPY = ["run", "--input=s3://bucket/data", "--output=s3://bucket/out/", "cp", "--", "data", "copy"]

with allowing(Cluster(nodes=2), server.endpoint) as cluster:
    status, _, err = cluster.call(*COPY)
    demand(status == 125 and "certificate" in err, f"with an unknown authority, `run` gave {status} and {err!r}")

trusting = Cluster(nodes=2)
trusting.env = {node: {"SSL_CERT_FILE": str(issuer.keys / "head0/ca.pem")} for node in trusting.nodes}
with allowing(trusting, server.endpoint) as cluster:
    status, _, err = cluster.call(*COPY)
    demand(status == 0, f"`run` gave {status} and {err!r}")
verdict((server.bucket / "out/copy").read_bytes() == contents, "the published copy was compared with its source")
