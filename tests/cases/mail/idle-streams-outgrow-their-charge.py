#!/usr/bin/env python3
# Expected to fail.
"""Each port that two threads have used takes about 1.3 kB, and a node and its workers keep within its memory. Two ranks use 85,000 ports once, which is 110 MB by that rule,
and leave no message unread. But each port has carried a burst of 64 short messages. Their worker comes to more than its whole node of 256 MiB, with no fault at all.
The streams between some hundreds of ranks that all talk to one another would do the same.

An end of a stream is charged `STREAM_END_BYTES` (protocol/src/thread_io/limits.rs). But an empty receiving end keeps room for 64 pieces (`Incoming::take`), and a sending
end keeps its last sheet of up to 4 KiB (`Outgoing::copy`). With CONTROL=1 each port carries one message."""
import os
from contextlib import suppress
from pathlib import Path

from rig import Cluster, build, missed, until, verdict

NODE_MIB = 256

program = build(Path(__file__).with_name("bursts-on-many-ports.c"))
cluster = Cluster(nodes=2, cpus=2, memory=f"{NODE_MIB}MiB")
words = cluster.commands["node1"]
words[words.index("--cpus") + 1] = 0.01  # So that both ranks are on node0.
with cluster:
    job = cluster.detach("-n", 2, "--recovery", "job", program, "--", 85_000, 1 if os.environ.get("CONTROL") else 64)

    def trouble():
        for node in cluster.nodes:
            if killed := [line for line in cluster.log(node).splitlines() if "memory unasked" in line]:
                return "the worker" + killed[0].split("the worker")[1]
            for pid in cluster.family(node)[1:]:
                with suppress(OSError, IndexError):
                    peak_mib = int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10
                    if peak_mib > NODE_MIB:
                        return f"a worker has held {peak_mib} MiB, on a node of {NODE_MIB}"

    outcome = until(lambda: trouble() or cluster.call("logs", job)[1].count("done") == 2, 120)
    waiting = cluster.call("jobs", job)[1]
if not outcome:
    missed(f"the ranks had not finished in time: {waiting}")
verdict(outcome is True, "the ranks finished within their node's memory" if outcome is True else outcome)
