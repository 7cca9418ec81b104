#!/usr/bin/env python3
"""Both holders of a checkpoint lose power. One comes back with an old disk, which has an earlier checkpoint of the thread. `forget` must refuse the other,
which has the last copy of what was confirmed, and the job must finish when that is back. With the argument `control`, `forget` is not tried."""
import shutil
import signal
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import SCRATCH, Cluster, build, cannot_tell, until, verdict

program = build(Path(__file__).with_name("saved-lines.c"))
with Cluster(nodes=2) as cluster:
    job = cluster.detach(program, "--", 60)
    has_saved = lambda step: until(lambda: f"saved {step} " in cluster.call("logs", job)[1], 60) or cannot_tell("the job does not run")
    has_saved(5)
    cluster.signal(signal.SIGSTOP, "node0")
    subprocess.run(["cp", "-a", cluster.folder / "node0", SCRATCH / "old"], check=True)
    cluster.signal(signal.SIGCONT, "node0")
    has_saved(25)
    shown = cluster.call("logs", job)[1]
    cluster.kill("node0", "node1")
    cluster.wipe("node0")
    shutil.move(SCRATCH / "old", cluster.folder / "node0")
    cluster.start("node0")
    is_waiting = lambda: any("node1" in (it["waiting"] or "") and "node0" not in it["waiting"] for it in cluster.listing("jobs"))
    is_up = lambda: [it["state"] for it in cluster.listing("nodes")] == ["up", "down"]
    until(lambda: is_waiting() and is_up(), 40) or cannot_tell("the job does not wait for the node that is down")
    forgot = None if sys.argv[1:] else cluster.call("forget", "node1")[0]
    cluster.start("node1")
    status, _, err = cluster.call("wait", job, limit=60)
    fetched, _, warning = cluster.call("fetch", job, "--overwrite")
    result = (SCRATCH / "result").read_text() if (SCRATCH / "result").exists() else ""
    verdict(forgot != 0 and status == 0 and result.startswith(shown),
            f"`forget` had status {forgot}, the job {status} and `fetch` {fetched}. {len(shown.splitlines())} lines had been saved and shown, and the file has "
            f"{len(set(shown.splitlines()) & set(result.splitlines()))} of them. {err.strip()} {warning.strip()}")
