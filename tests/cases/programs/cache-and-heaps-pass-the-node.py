#!/usr/bin/env python3
"""Eight ranks read a mapped input that nearly fills their node, and then fill heaps that nearly fill it too. `--memory` must bound the node,
its worker and its checked copy of the input together, at every moment."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

NODE_MIB, INPUT_MIB, RANKS, HEAP_MIB = 512, 380, 8, 50
program = build(Path(__file__).with_name("table-then-heap.c"))
data = SCRATCH / "data.bin"
data.write_bytes(b"\1" * (INPUT_MIB << 20))
with Cluster(nodes=2, cpus=RANKS, memory=f"{NODE_MIB}MiB") as cluster:
    cluster.call("drain", "node1")
    job = cluster.detach("-n", RANKS, "--checkpoint-every", "never", "--input", data, program, "--", HEAP_MIB, limit=120)
    until(lambda: "started" in cluster.call("logs", job)[1], 60) or cannot_tell("the job did not start")
    pids = cluster.family("node0")
    caches = [path for path in glob.glob(f"/proc/{pids[0]}/fd/*") if "tidewater-files" in os.path.realpath(path)]

    def cached_mib():
        return sum(os.stat(path).st_blocks for path in caches) >> 11

    def private_mib():
        lines = [line for pid in pids for line in Path(f"/proc/{pid}/status").read_text().splitlines()]
        return sum(int(line.split()[1]) for line in lines if line.startswith(("RssAnon", "VmPTE"))) >> 10

    peak, deadline = (0, 0), time.time() + 120
    try:
        while time.time() < deadline:
            # The two cannot be read at one moment, so the lesser of two readings counts.
            before, private, after = cached_mib(), private_mib(), cached_mib()
            peak = max(peak, (private, min(before, after)), key=sum)
            time.sleep(0.002)
    except OSError:
        pass  # The worker has ended.
    status, _, err = cluster.call("wait", job)
    verdict(status == 0 and sum(peak) <= NODE_MIB,
            f"status {status}; a node of {NODE_MIB} MiB held {sum(peak)}, of which the copy took {peak[1]}. {err.strip()}")
