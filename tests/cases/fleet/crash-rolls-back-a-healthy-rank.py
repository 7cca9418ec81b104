"""An MPI job is run with no `--recovery`, and one rank's node crashes. The other rank should not be restored too. CONTROL=1 asks for `--recovery thread`."""
# Expected to fail.
import os
from pathlib import Path

from rig import Cluster, build, cannot_tell, until, verdict

program = build(Path(__file__).with_name("ring.c"))
with Cluster() as cluster:
    job = cluster.detach("-n", 2, *(["--recovery", "thread"] if os.environ.get("CONTROL") else []), program, "--", 10**9, 1)
    lines = lambda: cluster.call("logs", job)[1].count("\n")
    until(lambda: lines() > 20, 90) or cannot_tell("the job did not start")
    healthy, lost = cluster.listing("threads", job)
    cluster.kill(lost["node"])
    before = lines()
    until(lambda: lines() > before + 40, 120) or cannot_tell("the job did not recover")
    after = cluster.listing("threads", job)[0]
    # Each move and each restore begins a new epoch.
    restores = (after["epoch"] - after["moves"]) - (healthy["epoch"] - healthy["moves"])
    verdict(restores == 0, f"{lost['node']} crashed, and the rank on {healthy['node']} was restored {restores} times")
