#!/usr/bin/env python3
"""No worker can hold two ranks of a job that recovers as a whole. One node is drained, so a rank is suspended, and the job can have no new cut.
The drain of a second node must still end."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

if Path("/proc/sys/vm/max_map_count").read_text().strip() != "65530":
    skip("this kernel is not set to the vm.max_map_count of 65530 that the case is sized for")
program = build(Path(__file__).with_name("slow-cut.c"))
with Cluster(nodes=3, cpus=1, memory="1GiB") as cluster:
    def nodes():
        return [thread["node"] for thread in cluster.listing("threads", job) if thread["state"] == "running"]

    job = cluster.detach("-n", 3, "--recovery", "job", "--checkpoint-every", "never", program, "--", 5, 1000)
    until(lambda: cluster.call("logs", job)[1].count("ready") == 3, 60) or cannot_tell("the job did not start")
    len(set(nodes())) == 3 or cannot_tell("ranks share a node")
    cluster.call("drain", "node0")[0] == 0 or cannot_tell("the first drain did not end")
    time.sleep(2)
    until(lambda: "node1" in nodes(), 30) or cannot_tell("no rank came back to node1")
    began = time.time()
    status, _, said = cluster.call("drain", "node1", limit=100)
    verdict(status == 0, f"the second drain had status {status} after {time.time() - began:.0f} s, and said {said.strip().splitlines()[-1:]}")
