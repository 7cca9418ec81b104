#!/usr/bin/env python3
"""A job is cancelled once. Rank 0 is checkpointed after its stop, delivers its file, and loses its worker while rank 1 is still awaited.
Its next copy must not void that file and begin again, since the job no longer waits for it."""
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import SCRATCH, Cluster, build, cannot_tell, until, verdict


def signal_workers(number, names):
    for pid in [pid for name in names for pid in cluster.family(name)[1:]]:
        with suppress(ProcessLookupError):
            os.kill(pid, number)


def stored_bytes():
    return sum(path.stat().st_size for path in output.glob("?" * 16))


program = build(Path(__file__).with_name("printing-results.c"))
cluster, shim, hold = Cluster(nodes=4), SCRATCH / "held-output.so", SCRATCH / "hold"
subprocess.run(["gcc", "-shared", "-fPIC", "-O2", Path(__file__).with_name("held-output.c"), "-o", shim], check=True)
cluster.env["head0"] = {"LD_PRELOAD": str(shim), "HOLD": str(hold), "HELD": "head0/output/"}
with cluster, ThreadPoolExecutor() as pool:
    job = cluster.detach("-n", 2, "--recovery", "thread", program)
    until(lambda: cluster.call("logs", job)[1].count("written") == 2, 120) or cannot_tell("the job did not start")
    first = until(lambda: cluster.listing("threads", job), 60)[0]
    apart = next(name for name in cluster.nodes if name not in [first["node"], *first["holders"]])
    cluster.call("move", job, "--rank", 1, "--to", apart)

    # While no output can be stored, both ranks stay at their stop. A holder's restart then has rank 0 saved.
    output = cluster.folder / "head0/output"
    hold.touch()
    time.sleep(0.5)
    cancel = pool.submit(cluster.call, "cancel", job, limit=300)
    until(lambda: "yet to deliver" in cluster.call("jobs")[1], 5)
    holders = [name for name in first["holders"] if name != first["node"]]
    cluster.kill(*holders)
    cluster.start(*holders)
    time.sleep(6)
    signal_workers(signal.SIGSTOP, [apart])
    hold.unlink()
    until(lambda: cancel.done() or "1 threads have yet to deliver" in cluster.call("jobs")[1], 10)

    others, delivered, deadline = [name for name in cluster.nodes if name != apart], stored_bytes(), time.time() + 4
    signal_workers(signal.SIGKILL, others)
    while stored_bytes() < delivered + (2 << 20) and time.time() < deadline:
        time.sleep(0.002)
    signal_workers(signal.SIGSTOP, others)
    signal_workers(signal.SIGCONT, [apart])
    until(cancel.done, 4)
    signal_workers(signal.SIGCONT, others)
    ended = cluster.call("wait", job, limit=200)[0]
    status, _, err = cluster.call("fetch", job, limit=120)
    size = sum(path.stat().st_size for path in SCRATCH.glob("result-0"))
    verdict((ended, status, size) == (130, 0, 64 << 20), f"the job had status {ended}, and fetch {status}, with {size} of {64 << 20} bytes. {err.strip()}")
