#!/usr/bin/env python3
"""A lone controller's folder is copied while a job is writing a large file, and the job then succeeds. Later the controller is started from
that old copy by mistake, and after a while from its right folder again. OPERATIONS.md says that nodes keep what they have
under "another catalog" until the right one is back. So `fetch` should give the file. It is lost for good, since both nodes
have deleted its chunks on the word of the old catalog (F12, F5).

CONTROL=1 restarts the controller from its right folder both times."""
# Expected to fail.
import os
import shutil
import signal
import time

from file_steps import await_line, await_state, fetches_whole, start
from rig import SCRATCH, Cluster, cannot_tell, verdict

with Cluster(nodes=2, cpus=1) as cluster:
    head, old, right = cluster.folder / "head0", SCRATCH / "old", SCRATCH / "right"
    job = start(cluster, "write first 60 say written sleep 4 write second 60")
    await_line(cluster, job, "written")
    cluster.signal(signal.SIGSTOP, "head0")
    shutil.copytree(head, old)
    cluster.signal(signal.SIGCONT, "head0")
    cluster.call("wait", job)[0] == 0 and fetches_whole(cluster, job, 60, count=2)[0] or cannot_tell("the job failed")

    cluster.kill("head0")
    if not os.environ.get("CONTROL"):
        head.rename(right), old.rename(head)
    cluster.start("head0")
    time.sleep(25)
    cluster.kill("head0")
    if not os.environ.get("CONTROL"):
        head.rename(old), right.rename(head)
    cluster.start("head0")
    time.sleep(8)
    await_state(cluster, "up", *cluster.nodes)
    knew = sum("another catalog" in cluster.log(node) for node in cluster.nodes)
    is_whole, said = fetches_whole(cluster, job, 60, count=2)
    verdict(is_whole, f"{knew} nodes logged that it was another catalog; with the right one back, {said}")
