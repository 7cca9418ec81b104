# Needs root.
"""Two nodes cannot reach each other, though each reaches the leader and the other two. Each has one rank of a job, which should go on, by a move or a detour.
With CONTROL=1 there is no cut."""
# Expected to fail.
import os

from cut_links import cut, mark_members
from rig import Cluster, build, cannot_tell, until, verdict

program, cluster = build("tests/cases/fleet/ring.c"), Cluster(nodes=4)
mark_members(cluster)
with cluster:
    job = cluster.detach("-n", 2, "--recovery", "thread", program, "--", 10**6, 20)
    lines = lambda: cluster.call("logs", job)[1].count("\n")
    until(lines, 60) or cannot_tell("the job did not start")
    one, other = (it["node"] for it in cluster.listing("threads", job))
    if not os.environ.get("CONTROL"):
        cut(cluster, (one, other), (other, one))
    before = lines()
    until(lambda: lines() >= before + 5, 40)
    verdict(lines() >= before + 5, f"with {one} and {other} cut apart, the job printed {lines() - before} more lines, where it prints one a second")
