#!/usr/bin/env python3
"""With only one machine up, a thread writes a file, and the line that says so cannot be logged. A second cancel stops it and shows the line, and the node
dies while the file is on its way. `fetch` must get the whole file, or fail."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *
from concurrent.futures import ThreadPoolExecutor

program = build(Path(__file__).with_name("large-result.c"))
with Cluster(nodes=2) as cluster, ThreadPoolExecutor() as pool:
    cluster.kill("node1")
    until(lambda: sum(node["state"] == "up" for node in cluster.listing("nodes")) == 1, 30)
    job = cluster.detach("--checkpoint-every", "never", program)
    until(lambda: "cannot be checkpointed" in cluster.call("jobs")[1], 60) or cannot_tell("the job did not start")
    pool.submit(cluster.call, "cancel", job)
    until(lambda: any(word in cluster.call("jobs")[1] for word in ("ending", "cancelled")), 30)
    cancel = pool.submit(cluster.call, "cancel", job)
    while not cancel.done() and "written" not in cluster.call("logs", job)[1]:
        pass
    cluster.kill("node0")
    cluster.start("node0", "node1")
    ended = cluster.call("wait", job)[0]
    status, _, err = cluster.call("fetch", job)
    size = (SCRATCH / "result").stat().st_size if (SCRATCH / "result").exists() else 0
    is_shown = "written" in cluster.call("logs", job)[1]
    is_right = size == 64 << 20 or "could not be delivered" in err or not is_shown
    verdict(ended == 130 and is_right, f"the job had status {ended}. fetch had status {status}, and got {size} bytes. {err.strip()}")
