#!/usr/bin/env python3
"""As ended-ranks-keep-an-owner-waiting.py, but the borrower's job recovers as a whole. Its exited ranks must not keep 1,500 MiB each from an owner
that is within its share. With CONTROL=1 the job recovers thread by thread."""
import os
from pathlib import Path

from rig import Cluster, build, cannot_tell, until, verdict

program = build(Path(__file__).with_name("early-ranks.c"), "-DTABLE_MIB=1500")
with Cluster(nodes=3, cpus=1, memory="2GiB") as cluster:
    for name in "borrower", "owner":
        cluster.call("tenant", "add", name)
    first = cluster.detach("--tenant", "borrower", "--recovery", "thread" if os.environ.get("CONTROL") else "job", "-n", 3, program, "--", "gather", 600)
    if not until(lambda: [it["state"] for it in cluster.listing("threads", first) if it["state"] != "exited"] == ["running"], 30):
        cannot_tell("the other ranks did not exit")
    second = cluster.detach("--tenant", "owner", "--queue", program, "--", "gather", 0)
    status = cluster.call("wait", second, limit=30)[0]
    nodes = [(node["threads"], node["memory_bytes"] >> 20) for node in cluster.listing("nodes")]
verdict(status == 0, f"after at most 30 s the owner's job had the status {status}, and the nodes had these threads and MiB: {nodes}")
