#!/usr/bin/env python3
"""One head's etcd cannot run, because another program has its port. A healthy member is then restarted, so the cluster is rebuilt, and both ask for etcd's one
place for a learner. The healthy one is made the slower. It must still get that place, so that the cluster serves again within seconds."""
import signal
import socket
import time

from operator_rig import stop
from rig import Cluster, cannot_tell, until, verdict


def count(line):
    return sum(cluster.log(f"etcd{index}").count(line) for index in range(3))


with Cluster(nodes=1, heads=3) as cluster:
    cluster.call("health", "--wait")[0] == 0 or cannot_tell("the cluster was never healthy")
    cluster.kill("etcd2")
    with socket.create_server(("127.0.0.1", cluster.port + 23)):
        cluster.start("etcd2")
        for name in ["etcd0", "etcd1"] * 3:
            before = count("starting etcd: Rebuild")
            stop(cluster, name)
            time.sleep(2)
            cluster.start(name)
            until(lambda before=before: count("starting etcd: Rebuild") > before or cluster.call("nodes", limit=0.2)[0] == 0, 25)
            cluster.signal(signal.SIGSTOP, name)
            time.sleep(3)
            cluster.signal(signal.SIGCONT, name)
            serves = until(lambda: cluster.call("tenant", "set", "default", "--weight", 1, limit=5)[0] == 0, 20)
            serves or verdict(False, f"the cluster did not serve once {name} was back")
    count("starting etcd: Rebuild") or cannot_tell("the cluster was never rebuilt")
    verdict(True, "the cluster served again after each restart")
