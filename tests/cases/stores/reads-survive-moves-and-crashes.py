#!/usr/bin/env python3
"""An input in S3 or a shared folder reads as it does natively, in every way, while its job is moved and killed."""
from stores_rig import (
    CHANCE,
    HERE,
    MIB,
    SCRATCH,
    SHARED,
    S3Server,
    allowing,
    build,
    compare,
    demand,
    mixed_cluster,
    verdict,
)

server, contents, program = S3Server(), CHANCE.randbytes(70 * MIB + 12345), build(HERE / "every-way.c")
server.put("deep/data", contents)
for folder in SCRATCH, SHARED:
    (folder / "data").write_bytes(contents)
with allowing(mixed_cluster(cpus=0.5), server.endpoint) as cluster:
    for url in "s3://bucket/deep/data", (SHARED / "data").as_uri():
        compare(cluster, ["--input", url], [program, "data", 8])
    stored = sum(file.stat().st_size for file in (cluster.folder / "head0").rglob("*") if file.is_file())
    demand(stored < 30 * MIB, f"the controller has stored {stored} bytes")
verdict(True, "every way of reading gave the native bytes")
