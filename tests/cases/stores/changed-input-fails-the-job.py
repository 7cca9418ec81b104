#!/usr/bin/env python3
"""A job whose input is rewritten or removed under it fails, says so, and prints nothing that it made of both versions."""
import os

from stores_rig import (
    CHANCE,
    MIB,
    SHARED,
    Cluster,
    S3Server,
    allowing,
    ending,
    until,
    verdict,
)

server, shared = S3Server(), SHARED / "data"


def rewrite_with_the_old_time() -> None:
    before = shared.stat()
    with open(shared, "r+b") as file:
        file.write(CHANCE.randbytes(20 * MIB))
    os.utime(shared, ns=(before.st_atime_ns, before.st_mtime_ns))


with allowing(Cluster(), server.endpoint) as cluster:
    for url, change in [
        ("s3://bucket/data", lambda: server.put("data", CHANCE.randbytes(20 * MIB))),
        ("s3://bucket/data", lambda: [(server.bucket / "data").unlink(), server.refresh()]),
        (shared.as_uri(), rewrite_with_the_old_time),
        (shared.as_uri(), shared.unlink),
    ]:
        server.put("data", bytes(20 * MIB))
        shared.write_bytes(bytes(20 * MIB))
        job = cluster.detach("--input", url, "--with=md5sum", "--with=sleep", "--with=head", "bash", "--", "-c", "head -c 9 data > /dev/null; echo began; sleep 4; md5sum data")
        until(lambda job=job: cluster.call("logs", job)[1], 30)
        change()
        ending(cluster, job, 125, "began\n", f"{url} has been changed or removed")
verdict(True, "each job failed, and named its input")
