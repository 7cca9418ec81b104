#!/usr/bin/env python3
# Expected to fail.
"""A receive is told that its sender has ended only if it has, and an OS thread that waits for a message lets the others run.
In a ring of one rank, a reader pthread waits for its own rank's message, which the first pthread sends a moment later. The reader is told at once that
"the sender has ended, and all its messages have been received". A reader that stops at that, as it should, drops them all.

`ThreadIo::outcome` (protocol/src/thread_io/receive.rs) answers `SenderEnded` to any receive from the thread itself that finds nothing, even one that only
looks on behalf of one of several OS threads (`find_message`, worker/src/thread/linux/receiving.rs). With CONTROL=1 the ring has two ranks."""
import os
from pathlib import Path

from rig import Cluster, build, missed, verdict

program = build(Path(__file__).with_name("reader-beside-a-writer.c"))
with Cluster(nodes=2) as cluster:
    ranks = 2 if os.environ.get("CONTROL") else 1
    status, out, err = cluster.call("run", "-n", ranks, program, "--", 10, 100, "pthread")
if status != 0 and "the sender has ended" not in err:
    missed(f"the status is {status}: {err.strip()}")
verdict(status == 0 and out.count("done") == ranks, f"the status is {status}. {' '.join(err.split())}")
