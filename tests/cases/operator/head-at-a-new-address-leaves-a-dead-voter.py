#!/usr/bin/env python3
"""A head of three dies, and its replacement, under the same name, gets another IP address. The operator puts that address in every flag, and restarts
the other controllers. `health --wait` returns 0, and one more head is switched off.

`health` exits 0 only if a machine may be lost. But etcd still counts the dead head, as a fourth voter, and nothing shows that.
So the one loss stops the whole cluster. With CONTROL=1 the replacement has the old address.
"""
import time

from operator_rig import CONTROL, finished_job, stop
from rig import Cluster, cannot_tell, until, verdict

with Cluster(nodes=2, heads=3) as cluster:
    def wait_for_health():
        status, out, err = cluster.call("health", "--wait", limit=30)
        if status != 0:
            cannot_tell("health was not content") if CONTROL else verdict(True, f"health does not call the cluster safe: {err}")
        return out.splitlines()[0]

    job = finished_job(cluster, 1)
    cluster.call("health", "--wait")[0] == 0 or cannot_tell("health was not content at first")
    cluster.kill("head2", "etcd2")
    cluster.wipe("head2")
    cluster.wipe("etcd2")
    host = "127.0.0.1" if CONTROL else "127.0.0.2"

    def moved(word):
        for port in range(cluster.port + 20, cluster.port + 23):
            word = str(word).replace(f"127.0.0.1:{port}", f"{host}:{port}")
        return word

    cluster.certs("controller", "head2", "--host", host)
    cluster.commands = {name: list(map(moved, words)) for name, words in cluster.commands.items()}
    cluster.config.write_text(moved(cluster.config.read_text()))
    cluster.start("etcd2", "head2")
    until(lambda: "votes again" in cluster.log("etcd2"), 10)
    # Until they are restarted, the other controllers look for the head at its old address.
    for name in ("head0", "head1"):
        stop(cluster, name)
        cluster.start(name)
    said = wait_for_health()
    cluster.kill("head0", "etcd0")
    time.sleep(5)
    answers = until(lambda: cluster.call("logs", job, limit=10)[0] == 0, 35)
    verdict(answers, f"health said {said!r}, and without one head the cluster {'answers' if answers else 'has not answered for 35 s'}")
