#!/usr/bin/env python3
"""A thread of 800 MiB asks for 700 more. Only node1 could hold it, and that has a thread of 1,200 MiB, which would fit on the empty node2.
Two moves make room, so the allocation must be granted. With an argument, the other thread has 500 MiB."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

source = SCRATCH / "grow.c"
source.write_text(Path(__file__).with_name("slow-move-fails-an-allocation.c").read_text().replace("count = atol(argv[1]) << 17", "count = 1"))
program = build(source)
cluster = Cluster(nodes=3, memory="1000MiB")
cluster.commands["node1"][-1], cluster.commands["node2"][-1] = "1800MiB", "1400MiB"
with cluster:
    def start(*words):
        job = cluster.detach("--checkpoint-every", "never", program, "--", *words)
        until(lambda: "filled" in cluster.call("logs", job)[1], 60) or cannot_tell("a job did not start")
        return job

    cluster.call("drain", "node0"), cluster.call("drain", "node2")
    other = start(500 if sys.argv[1:] else 1200, 1000, 1)
    cluster.call("undrain", "node0")
    job = start(800, 5, 700)
    cluster.call("undrain", "node2")
    places = [cluster.listing("threads", it)[0]["node"] for it in (job, other)]
    places == ["node0", "node1"] or cannot_tell(f"the threads are on {places}")
    status = cluster.call("wait", job, limit=120)[0]
    verdict(status == 0, f"the job had status {status} (None is a hang): {' '.join(cluster.call('logs', job)[2].split())}")
