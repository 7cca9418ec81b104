#!/usr/bin/env python3
"""The copies of an ended job's large file meet rot, a drain, SIGTERM and the loss of a rack, one after another. Each time two whole
copies must be made again. Then `forget` must refuse to lose the last one, and once forced, `health` and `fetch` must tell of the loss."""
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from large_files import PROGRAM, fetches_the_same, run_natively, stored_mib, volumes
from rig import SCRATCH, Cluster, until, verdict

_, folder = run_natively("stream", 50, 0)
cluster = Cluster(nodes=6)
rack = {name: f"rack{nth // 2}" for nth, name in enumerate(cluster.nodes)}
for name in cluster.nodes:
    cluster.commands[name] += ["--rack", rack[name]]


def replicas():
    return [name for name in cluster.nodes if name in cluster.running and stored_mib(cluster, name) > 40]


def check(after):
    status, out, _ = cluster.call("health", "--rack", "--wait")
    status == 0 or verdict(False, f"after {after}: {out}")
    until(lambda: len(replicas()) == len({rack[it] for it in replicas()}) == 2, 20) or verdict(False, f"after {after} it is on {replicas()}")
    fetches_the_same(cluster, job, folder) or verdict(False, f"after {after} the file differs")


with cluster:
    job = cluster.detach(PROGRAM, "--", "stream", 50, 0)
    cluster.call("wait", job)
    check("the job's end")

    for name in replicas():
        volume = volumes(cluster, name)[-1]
        with volume.open("r+b") as file:
            file.seek(-6, 2)
            file.write(b"rotten")
        fetches_the_same(cluster, job, folder) or verdict(False, "rot was delivered")
        until(lambda volume=volume: not volume.read_bytes().endswith(b"rotten"), 100) or verdict(False, "rot is not mended")
    check("rot")

    name = replicas()[0]
    cluster.call("drain", name)[0] == 0 and len(set(replicas()) - {name}) == 2 or verdict(False, "`drain` left a copy")
    check("a drain")
    cluster.call("undrain", name)

    name = replicas()[0]
    cluster.running[name].send_signal(signal.SIGTERM)
    cluster.running[name].wait(60)
    cluster.kill(name)
    len(replicas()) == 2 or verdict(False, "a node stopped with a copy that no other had taken")
    cluster.start(name)
    check("SIGTERM")

    cluster.kill(*[name for name in cluster.nodes if rack[name] == rack[replicas()[0]]])
    check("the loss of a rack")

    first, last = replicas()
    cluster.kill(first, last)
    until(lambda: "last copy of files" in cluster.call("forget", first)[2], 30) or verdict(False, "a copy on a node that is down was counted")
    cluster.call("forget", first, "--force")
    until(lambda: "last copy of files" in cluster.call("forget", last)[2], 10) or verdict(False, "the last copy was forgotten")
    cluster.call("forget", last, "--force")
    health, (status, _, err) = cluster.call("health")[0], cluster.call("fetch", job)
    verdict((health, status) == (2, 125) and "lost" in err and not (SCRATCH / "out").exists(), f"`health` had status {health}, and `fetch` {status}: {err!r}")
