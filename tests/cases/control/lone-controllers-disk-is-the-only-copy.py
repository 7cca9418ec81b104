"""A cluster has one controller, which comes back with an empty disk. The output of a job that had succeeded should still be there. With CONTROL=1 it keeps its disk."""
# Expected to fail.
import os

from rig import Cluster, cannot_tell, until, verdict

with Cluster(nodes=2) as cluster:
    job = cluster.detach("echo", "--", "result")
    cluster.call("wait", job)[0] == 0 or cannot_tell("the job failed")
    cluster.kill("head0")
    if not os.environ.get("CONTROL"):
        cluster.wipe("head0")
    cluster.start("head0")
    until(lambda: cluster.call("jobs")[0] == 0, 60)
    _, out, err = cluster.call("logs", job)
    verdict(out == "result\n", f"`logs` gave {out!r} {err.strip()}")
