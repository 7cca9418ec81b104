"""A job with an input in a shared folder is submitted while the nodes reboot. Only the leader's clock is wrong, by five minutes.

If it is behind, an input that nobody touches must not fail the job. With AHEAD=1, one that is rewritten after the submission must.
"""
import os
import time

from rig import SCRATCH, until, verdict
from stepped_clocks import SteppedCluster

is_ahead, cluster, shared = bool(os.environ.get("AHEAD")), SteppedCluster(only=["head0"]), SCRATCH / "shared"
cluster.step(300 if is_ahead else -300)
shared.mkdir()
(shared / "data").write_text("as submitted\n")
with cluster:
    cluster.call("run", "sleep", "--", 5)  # Meanwhile the nodes' clocks are counted.
    cluster.call("tenant", "set", "default", "--stores", f"file://{shared}")
    cluster.kill(*cluster.nodes)
    until(lambda: all(node["state"] == "down" for node in cluster.listing("nodes")), 30)
    job = cluster.detach("--queue", f"--input=file://{shared}/data", "cat", "--", "data")
    if is_ahead:
        time.sleep(8)
        (shared / "data").write_text("rewritten\n")
    cluster.start(*cluster.nodes)
    status, _, err = cluster.call("wait", job)
    out = cluster.call("logs", job)[1]
verdict(status == (125 if is_ahead else 0), f"status {status}, output {out!r}: {err.strip()[-250:]}")
