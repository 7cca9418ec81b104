#!/usr/bin/env python3
"""Two ranks map an input that is larger than their node, and then take most of the node for their heaps. They must read it right and get their memory,
and the checked copy that the node keeps for them must give way to the heaps."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

NODE_MIB, INPUT_MIB, HEAP_MIB = 256, 300, 80
program = build(Path(__file__).with_name("large-table.c"))
data = SCRATCH / "data.bin"
with open(data, "wb") as file:
    file.writelines(nth.to_bytes(4096, "little") for nth in range(INPUT_MIB << 8))
cluster = Cluster(nodes=2, cpus=2, memory=f"{NODE_MIB}MiB")
cluster.wrappers["node0"] = globals().get("WRAPPER", [])
with cluster:
    def cached_mib(rounds):
        if not until(lambda: cluster.call("logs", job)[1].count("right") >= 2 * rounds, 120):
            verdict(False, f"round {rounds} did not end: {cluster.call('wait', job, limit=1)[2].strip()}")
        held = 0
        for path in glob.glob(f"/proc/{cluster.running['node0'].pid}/fd/*"):
            try:
                held += os.stat(path).st_blocks >> 11 if "tidewater-files" in os.readlink(path) else 0
            except FileNotFoundError:
                pass
        return held

    cluster.call("drain", "node1")
    job = cluster.detach("-n", 2, "--input", data, program, "--", HEAP_MIB, limit=120)
    alone, beside_heaps = cached_mib(1), cached_mib(2)
    status, _, err = cluster.call("wait", job)
    verdict(status == 0 and alone < NODE_MIB and beside_heaps + 2 * HEAP_MIB < NODE_MIB,
            f"status {status}; the copy took {alone} MiB of {NODE_MIB}, and then {beside_heaps} beside heaps of {2 * HEAP_MIB}. {err.strip()}")
