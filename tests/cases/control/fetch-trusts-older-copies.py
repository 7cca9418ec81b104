#!/usr/bin/env python3
"""Both holders come back with old disks, and the job is cancelled before its thread has printed again. Its file is then older than the lines that were shown,
so `fetch` must say so and fail."""
import shutil
import signal
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import SCRATCH, Cluster, build, cannot_tell, until, verdict

program = build(Path(__file__).with_name("saved-lines.c"))
with Cluster(nodes=2) as cluster:
    job = cluster.detach(program, "--", 600)
    until(lambda: "saved 5 " in cluster.call("logs", job)[1], 60) or cannot_tell("the job does not run")
    cluster.signal(signal.SIGSTOP, *cluster.nodes)
    subprocess.run(["cp", "-a", *(cluster.folder / name for name in cluster.nodes), SCRATCH], check=True)
    cluster.signal(signal.SIGCONT, *cluster.nodes)
    until(lambda: "saved 40 " in cluster.call("logs", job)[1], 60) or cannot_tell("the job does not run")
    cluster.kill(*cluster.nodes)
    for name in cluster.nodes:
        cluster.wipe(name)
        shutil.move(SCRATCH / name, cluster.folder / name)
    cluster.call("cancel", job, limit=3)
    cluster.start(*cluster.nodes)
    ended = cluster.call("wait", job)[0]
    fetched, _, err = cluster.call("fetch", job)
    verdict(ended == 130 and fetched != 0 and "could not be delivered" in err, f"the job had status {ended}, and `fetch` {fetched}. {err.strip()}")
