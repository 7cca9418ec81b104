#!/usr/bin/env python3
"""A thread writes a file and prints that it has. The job is cancelled as both nodes lose power, one a second after the other, and they come back.
The second, which has another job, is silent when the first one's lease ends. The file must be fetched, since a replay writes it again."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *
from concurrent.futures import ThreadPoolExecutor

program = build(Path(__file__).with_name("lost-at-the-end.c"))
with Cluster(nodes=2) as cluster, ThreadPoolExecutor() as pool:
    job, _ = jobs = [cluster.detach("--checkpoint-every", "never", program, "--", "file") for _ in range(2)]
    for each, node in zip(jobs, cluster.nodes):
        until(lambda: "written" in cluster.call("logs", each)[1], 60) or cannot_tell("a job did not start")
        cluster.call("move", each, "--to", node)
    cluster.kill("node0")
    pool.submit(cluster.call, "cancel", job)
    time.sleep(0.8)
    cluster.kill("node1")
    until(lambda: {node["state"] for node in cluster.listing("nodes")} == {"down"}, 30)
    cluster.start(*cluster.nodes)
    ended = cluster.call("wait", job)[0]
    status, _, err = cluster.call("fetch", job)
    verdict((ended, status) == (130, 0) and (SCRATCH / "result").exists(), f"the job had status {ended}, and fetch had status {status}. {err.strip()}")
