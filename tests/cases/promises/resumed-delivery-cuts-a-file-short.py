#!/usr/bin/env python3
"""A job is cancelled once. A checkpoint from the middle of its delivery reaches only the owner's disk, and the owner crashes. The other node begins
the delivery anew, and crashes too. Both return, and the thread goes on from that checkpoint, though what it had sent is void by now."""
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import SCRATCH, Cluster, build, cannot_tell, until, verdict


def stored_bytes():
    return sum(path.stat().st_size for path in (cluster.folder / "head0/output").glob("?" * 16))


def let_a_little_through():
    enough, deadline = stored_bytes() + (4 << 20), time.time() + 20
    hold.unlink(missing_ok=True)
    while stored_bytes() < enough and time.time() < deadline:
        time.sleep(0.002)
    hold.touch()


program = build(Path(__file__).with_name("printing-results.c"))
cluster, shim, hold = Cluster(nodes=2), SCRATCH / "held-output.so", SCRATCH / "hold"
subprocess.run(["gcc", "-shared", "-fPIC", "-O2", Path(__file__).with_name("held-output.c"), "-o", shim], check=True)
for name, held in [("head0", "head0/output/"), ("node1", "chains/heap")]:
    cluster.env[name] = {"LD_PRELOAD": str(shim), "HOLD": str(hold), "HELD": held}
with cluster, ThreadPoolExecutor() as pool:
    job = cluster.detach("--checkpoint-every", "2s", program)
    until(lambda: "written" in cluster.call("logs", job)[1], 120) or cannot_tell("the job did not start")
    cluster.call("move", job, "--to", "node0")
    pool.submit(cluster.call, "cancel", job, limit=200)
    let_a_little_through()
    time.sleep(5)
    cluster.kill("node0")
    let_a_little_through()
    cluster.kill("node1")
    hold.unlink()
    cluster.start(*cluster.nodes)
    ended = cluster.call("wait", job, limit=200)[0]
    status, _, err = cluster.call("fetch", job, limit=120)
    size = sum(path.stat().st_size for path in SCRATCH.glob("result-0"))
    verdict((ended, status, size) == (130, 0, 64 << 20), f"the job had status {ended}, and fetch {status}, with {size} of {64 << 20} bytes. {err.strip()}")
