#!/usr/bin/env python3
"""A thread sends itself one message of 150 MiB, on nodes of 512 MiB, and takes a checkpoint before it receives that. Its worker keeps within the node's memory."""
from contextlib import suppress
from pathlib import Path

from rig import Cluster, build, cannot_tell, until, verdict

NODE_MIB = 512


def peak_mib():
    """The most that any worker has held, by the kernel's count."""
    peaks = [0]
    for pid in [pid for node in cluster.nodes for pid in cluster.family(node)[1:]]:
        with suppress(OSError, IndexError):
            peaks.append(int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10)
    return max(peaks)


def trouble():
    kills = [line for node in cluster.nodes for line in cluster.log(node).splitlines() if "of memory unasked" in line]
    return kills or (peak := peak_mib()) > NODE_MIB and f"a worker has held {peak} MiB"


with Cluster(nodes=2, cpus=1, memory=f"{NODE_MIB}MiB") as cluster:
    job = cluster.detach(build(Path(__file__).with_name("keeps-its-own-block.c")))
    until(lambda: trouble() or "done" in cluster.call("logs", job)[1], 180) or cannot_tell(f"the job is {cluster.listing('jobs')}")
    verdict(not (found := trouble()), found or f"the message came back, and no worker held over {peak_mib()} MiB")
