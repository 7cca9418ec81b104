#!/usr/bin/env python3
"""An attached job runs after one that renamed its user's file. If the first is fetched meanwhile, the later job fails as it reads that file."""
# Expected to fail.
import os
from concurrent.futures import ThreadPoolExecutor

from rig import SCRATCH, Cluster, missed, until, verdict

work = SCRATCH / "work"
work.mkdir()
(work / "raw").write_text("data\n")
os.environ["XDG_STATE_HOME"] = str(SCRATCH / "state")
with Cluster(nodes=2, cpus=1) as cluster, ThreadPoolExecutor() as pool:
    first = cluster.detach("--with=mv", "sh", "--", "-c", "mv raw staged", cwd=work)
    cluster.call("wait", first)[0] == 0 or missed("the first job failed")
    # It holds the later job back until the fetch is done.
    gate = cluster.detach("sleep", "--", "3", cwd=work)
    cluster.call("suspend", gate)[0] == 0 or missed("the job in between ended too soon")
    later = pool.submit(cluster.call, "run", "--name=later", "--after", first, "--after", gate, "sh", "--", "-c", "cat staged", cwd=work, limit=120)
    until(lambda: any(it["name"] == "later" for it in cluster.listing("jobs")), 60) or missed("the later job was not submitted")
    cluster.call("fetch", first, cwd=work)[0] == 0 or missed("the first job was not fetched")
    cluster.call("resume", gate)
    status, out, err = later.result()
verdict((status, out) == (0, "data\n"), f"the later job gave {status}, {out!r} and {err.splitlines()[-1:]}")
