#!/usr/bin/env python3
# Needs root.
"""One of three heads has a nearly full disk, and is restarted, so its etcd member cannot rejoin. Later one of the two healthy heads is restarted too.

All three machines are then up, and two have sound disks with room, so the cluster should serve again within seconds (OPERATIONS: "until all
three machines are back, with whatever disks"). Instead the full member takes etcd's one place for a learner, over and over, and never uses it. The
healthy member joins only if it happens to ask between two of those tries. Until then, at times for over 90 s, there is no quorum and all threads stay frozen.
With CONTROL=1 the disk has room.
"""
import signal
import time
from pathlib import Path

from operator_rig import CONTROL, enter_own_mounts, fill, mount_disk, stop
from rig import Cluster, build, cannot_tell, until, verdict

enter_own_mounts()
cluster = Cluster(nodes=2, heads=3)
mount_disk(cluster.folder / "etcd2", "512M")


def serves(seconds):
    return until(lambda: cluster.call("tenant", "set", "default", "--weight", 1, limit=5)[0] == 0, seconds)


def rebuilds():
    return sum(cluster.log(f"etcd{index}").count("starting etcd: Rebuild") for index in range(3))


def restart(index):
    names, before = (f"head{index}", f"etcd{index}"), rebuilds()
    stop(cluster, *names)
    time.sleep(2)
    cluster.start(*names)
    # Two members race to join the rebuilt cluster. This only makes sure that the healthy one is the slower.
    until(lambda: rebuilds() > before or cluster.call("nodes", limit=0.2)[0] == 0, 25)
    if rebuilds() > before:
        cluster.signal(signal.SIGSTOP, names[1])
        time.sleep(3)
        cluster.signal(signal.SIGCONT, names[1])


with cluster:
    cluster.call("health", "--wait")[0] == 0 or cannot_tell("the cluster was never healthy")
    cluster.detach("-n", 50, build(Path(__file__).with_name("ticker.c")))  # Its output keeps the catalog busy.
    if not CONTROL:
        fill(cluster.folder / "etcd2", 10)
    restart(2)
    cluster.call("health", "--wait", limit=40 if CONTROL else 4)
    serves(30) or verdict(False, "the cluster stopped after the first restart")
    for index in [0, 0, 1, 1] * (1 if CONTROL else 3):
        restart(index)
        began = time.time()
        if not serves(15):
            for name in "etcd0", "etcd1", "etcd2":
                print(name, *[line[:220] for line in cluster.log(name).splitlines()[-4:]], sep="\n  ")
            verdict(False, f"20 s or more after head{index} was back, with all three machines up, the cluster still did not serve")
        print(f"it served {time.time() - began:.0f} s after head{index} was back")
        cluster.call("health", "--wait", limit=30 if CONTROL else 1)
    verdict(True, "the cluster served again after each restart")
