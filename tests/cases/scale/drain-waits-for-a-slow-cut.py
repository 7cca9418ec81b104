#!/usr/bin/env python3
"""No worker can hold both ranks of a job that recovers as a whole, and the node of the small one is drained. The large one's checkpoint takes well over a minute.
The drain must say why it waits, and end. Neither rank may go back to before the drain."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

if Path("/proc/sys/vm/max_map_count").read_text().strip() != "65530":
    skip("this kernel is not set to the vm.max_map_count of 65530 that the case is sized for")
program = build(Path(__file__).with_name("slow-cut.c"))
cluster = Cluster(nodes=2, cpus=1, memory="1GiB")
for node in cluster.nodes:
    cluster.commands[node] += ["--link", "8Mbit"]
with cluster:
    job = cluster.detach("-n", 2, "--recovery", "job", "--checkpoint-every", "never", program, "--", 68, 110)
    if not until(lambda: cluster.call("logs", job)[1].count("ready") == 2, 60):
        cannot_tell("the job did not start")
    large, small = [thread["node"] for thread in cluster.listing("threads", job)]
    if large == small:
        cannot_tell("the ranks share a node")
    drain_clock, began = int(cluster.call("run", program)[1]), time.time()
    drained, _, said = cluster.call("drain", small, limit=240)
    took = time.time() - began
    if drained != 0:
        verdict(False, f"the drain ended with {drained}: {said.strip()}")
    cluster.call("undrain", small)
    status, _, err = cluster.call("wait", job, limit=240)
    clocks = [int(word) for word in cluster.call("logs", job)[1].split() if word.isdigit()]
    kept = sum(clock < drain_clock for clock in clocks)
    verdict(status == 0 and kept == 2 and "new checkpoint" in said,
            f"the drain took {took:.0f} s, and said {said.strip()!r}; the job ended with {status}, and {kept} of its 2 ranks kept their work. {err.strip()}")
