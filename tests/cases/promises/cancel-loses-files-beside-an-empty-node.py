#!/usr/bin/env python3
"""A job is cancelled once, just after its large rank's node has died. That rank's other holder is too small for it, but a third
node is empty. So the rank must be restored there, and deliver its file as it was last heard of.

With an argument the other holder has that much memory.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_suffix(".c"))
cluster = Cluster(nodes=3, cpus=1)
cluster.commands["node1"][-1] = sys.argv[1] if sys.argv[1:] else "256MiB"
# The third node joins late, so that it cannot be chosen as a holder.
late = {cluster.nodes.pop(): cluster.commands.pop("node2")}
with cluster:
    cluster.call("drain", "node1")
    job = cluster.detach("-n", 8, "--recovery", "thread", "--checkpoint-every", "never", program)
    until(lambda: sum(thread["node"] == "node0" for thread in cluster.listing("threads", job)) == 8, 30)
    cluster.call("undrain", "node1")
    if not until(lambda: "written" in cluster.call("logs", job)[1], 60):
        cannot_tell("the file was not written")
    large = next(thread for thread in cluster.listing("threads", job) if thread["rank"] == 0)
    if (large["node"], sorted(large["holders"])) != ("node0", ["node0", "node1"]):
        cannot_tell(f"the large rank is not where it should be: {large}")
    cluster.commands |= late
    cluster.start("node2")
    until(lambda: sum(it["state"] == "up" for it in cluster.listing("nodes")) == 3, 60) or cannot_tell("the third node did not join")
    time.sleep(2)
    cluster.kill("node0")
    cancelled = cluster.call("cancel", job, limit=90)[0]
    status, _, err = cluster.call("fetch", job, "--output-dir", SCRATCH / "out")
    lines = len(path.read_text().split()) if (path := SCRATCH / "out/result").exists() else 0
    verdict((cancelled, status, lines) == (0, 0, 20), f"cancel gave {cancelled}, fetch {status}, and the file has {lines} of 20 lines. {err.strip()}")
