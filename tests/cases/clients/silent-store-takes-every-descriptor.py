#!/usr/bin/env python3
"""One tenant's store falls silent under an array of 1,500 tasks that publish a file each. The nodes may open 512 files.

Only that array should wait (D7, I6). But tasks keep starting, and each that has finished holds a connection on a node. The nodes
run out of descriptors, and another tenant's jobs cannot start. CONTROL=1 lets the store answer.
"""
# Expected to fail.
import signal
import time

from client_rig import PROJECT, need, write
from rig import Cluster, build, until, verdict
from s3 import S3Server
from store_rig import CONTROL, about, allowing


def count_begun():
    return sum(cluster.call("logs", job)[1] == "began\n" for job in others)


need("prlimit")
write({"task.c": '#include <stdio.h>\n#include <stdlib.h>\nint main(void) { fputs("42", fopen(getenv("TIDEWATER_INDEX"), "w")); }\n'})
program, server, cluster = build(PROJECT / "task.c"), S3Server(), Cluster(nodes=2, cpus=1.5)
cluster.wrappers = {node: ["prlimit", "--nofile=512"] for node in cluster.nodes}
with allowing(cluster, server.endpoint):
    cluster.call("tenant", "add", "other")
    array, queued = cluster.detach("--array=1-1500", "--output=s3://bucket/out", program), None
    if not CONTROL:
        server.process.send_signal(signal.SIGSTOP)
    while queued != (queued := about(cluster, array)["tasks"]["queued"]):
        time.sleep(4)
    others = [cluster.detach("--tenant=other", "--with=sleep", "bash", "--", "-c", "echo began; sleep 600") for _ in range(8)]
    until(lambda: count_begun() == len(others), 25)
    begun, reasons = count_begun(), {about(cluster, job)["waiting"] for job in others}
verdict(begun == len(others), f"within 25 s, {begun} of the other tenant's {len(others)} jobs began, saying {reasons}")
