#!/usr/bin/env python3
"""Rank 0 has received a request and is being moved when its worker is killed. It must be restored, be sent the request again, and answer.
That takes the directory's hearing of the loss, though the move was called off first.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent))
from rig import *

HERE = Path(__file__).resolve().parent
import threading


def resident_bytes(pid):
    try:
        return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * 4096
    except OSError:
        return 0


def attempt(cluster, program):
    job = cluster.detach("-n", 2, program)
    if not until(lambda: "sent" in cluster.call("logs", job)[1], 30):
        cannot_tell("the request was not sent")
    time.sleep(1)
    source, other = (thread["node"] for thread in cluster.listing("threads", job))
    if source == other:
        cannot_tell("the two ranks share a node")
    target = next(node for node in cluster.nodes if node not in (source, other))
    worker = max(cluster.family(source)[1:], key=resident_bytes)
    threading.Thread(target=cluster.call, args=("move", job, "--rank", 0, "--to", target), daemon=True).start()
    deadline = time.time() + 5
    while time.time() < deadline and sum(map(resident_bytes, cluster.family(target)[1:])) < 40 << 20:
        time.sleep(0.002)
    # The bug shows without this short pause of the controller too, but only about every other time.
    cluster.signal(signal.SIGSTOP, "head0")
    os.kill(worker, signal.SIGKILL)
    time.sleep(0.5)
    cluster.signal(signal.SIGCONT, "head0")
    status, _, err = cluster.call("wait", job, limit=45)
    out = cluster.call("logs", job)[1]
    if status != 0 or "the answer is 42" not in out:
        states = [thread["state"] for thread in cluster.listing("threads", job)]
        verdict(False, f"{'it still ran after 45 s' if status is None else 'status ' + str(status)}; the ranks are {states}; the output is {out + err!r}")


program = build(HERE / "request.c")
with Cluster(nodes=3, cpus=1) as cluster:
    for _ in range(3):
        attempt(cluster, program)
    verdict(True, "the request was answered in all three attempts")
