#!/usr/bin/env python3
"""A job is cancelled while the controller's disk is slow. Its thread sends off a short file, is checkpointed before that is stored, and loses its node.
That checkpoint must still have the file."""
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import SCRATCH, Cluster, cannot_tell, until, verdict

cluster, shim, hold = Cluster(nodes=3), SCRATCH / "held-output.so", SCRATCH / "hold"
subprocess.run(["gcc", "-shared", "-fPIC", "-O2", Path(__file__).with_name("held-output.c"), "-o", shim], check=True)
cluster.env["head0"] = {"LD_PRELOAD": str(shim), "HOLD": str(hold), "HELD": "head0/output/"}
with cluster, ThreadPoolExecutor() as pool:
    job = cluster.detach("--with=sleep", "bash", "--", "-c", "printf -v heap %3000000s; printf %5000s kept > result; echo written; sleep 1000; :")
    until(lambda: "written" in cluster.call("logs", job)[1], 120) or cannot_tell("the job did not start")
    hold.touch()
    pool.submit(cluster.call, "cancel", job, limit=30)
    until(lambda: "yet to deliver" in cluster.call("jobs")[1], 60) or cannot_tell("the thread was not stopped")

    # A holder's restart has the thread saved.
    thread = cluster.listing("threads", job)[0]
    holders = [name for name in thread["holders"] if name != thread["node"]]
    cluster.kill(*holders)
    cluster.start(*holders)
    time.sleep(6)
    cluster.kill(thread["node"])
    hold.unlink()
    cluster.start(thread["node"])
    ended = cluster.call("wait", job, limit=120)[0]
    status, _, err = cluster.call("fetch", job)
    is_whole = [path.read_text() for path in SCRATCH.glob("result")] == ["kept".rjust(5000)]
    crashes = sum(cluster.log(name).count("outside any thread") for name in cluster.nodes)
    verdict((ended, status, is_whole, crashes) == (130, 0, True, 0),
            f"the job had status {ended}, and fetch {status}; {crashes} workers crashed, and the file is {'whole' if is_whole else 'not whole'}. {err.strip()}")
