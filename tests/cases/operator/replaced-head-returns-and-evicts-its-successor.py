#!/usr/bin/env python3
"""A head is given up for dead, and replaced at a new address by the steps in OPERATIONS. Later its power comes back, and its services start with their old flags.

Machines may "crash ... and return", and any one may be lost. So the old etcd member must not remove the new one.
With CONTROL=1 the old head stays off.
"""
import shutil
import time

from operator_rig import CONTROL, finished_job, stop
from rig import Cluster, cannot_tell, until, verdict

with Cluster(nodes=2, heads=3) as cluster:
    def wait_for_health():
        cluster.call("health", "--wait")[0] == 0 or cannot_tell("health was not content")

    def moved(word):
        for port in range(cluster.port + 20, cluster.port + 23):
            word = str(word).replace(f"127.0.0.1:{port}", f"127.0.0.2:{port}")
        return word

    job = finished_job(cluster, 1)
    wait_for_health()
    cluster.kill("head2", "etcd2")
    old = {name: cluster.commands[name] for name in ("head2", "etcd2")}
    shutil.copytree(cluster.keys / "head2", cluster.keys / "old2")
    cluster.certs("controller", "head2", "--host", "127.0.0.2")
    cluster.commands = {name: list(map(moved, words)) for name, words in cluster.commands.items()}
    cluster.config.write_text(moved(cluster.config.read_text()))
    for name in old:
        (cluster.folder / name).rename(cluster.folder / f"old-{name}")
    cluster.start("etcd2", "head2")
    until(lambda: "votes again" in cluster.log("etcd2"), 60)
    for name in "head0", "head1", "etcd0", "etcd1", *cluster.nodes:
        name.startswith("head") or wait_for_health()
        stop(cluster, name)
        cluster.start(name)
    wait_for_health()

    before = cluster.log("etcd2").count("starting etcd: Replace")
    for name in [] if CONTROL else old:
        cluster.commands[f"old-{name}"] = [str(word).replace("keys/head2", "keys/old2") for word in old[name]]
        cluster.start(f"old-{name}")
    time.sleep(30)
    evictions = cluster.log("etcd2").count("starting etcd: Replace") - before
    cluster.kill("head0", "etcd0")
    time.sleep(5)
    answers = until(lambda: cluster.call("logs", job, limit=10)[0] == 0, 30)
    verdict(answers and not evictions, f"the new member was thrown out {evictions} times in 30 s, and without head0 the cluster {'answers' if answers else 'does not answer'}")
