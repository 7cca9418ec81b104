#!/usr/bin/env python3
"""A job that fits the cluster must not be refused memory because the other nodes cannot reach one node for 80 s. It must wait for that node.

Three ranks each want 300 MiB, and each of three nodes has room for one. An argument gives another time for the cut.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *
import select, threading

program, cut_s = build(Path(__file__).with_name("absent-node-fails-an-allocation.c")), int(sys.argv[1]) if sys.argv[1:] else 80
cluster, is_cut = Cluster(nodes=3, memory="600MiB"), False
cluster.commands["node2"] += ["--advertise", f"127.0.0.1:{cluster.port + 99}"]
listener = socket.create_server(("127.0.0.1", cluster.port + 99))


def relay(client):
    try:
        with client, socket.create_connection(("127.0.0.1", cluster.port + 52)) as server:
            while not is_cut:
                for source in select.select([client, server], [], [], 0.1)[0]:
                    if not (data := source.recv(1 << 20)):
                        return
                    (client if source is server else server).sendall(data)
    except OSError:
        pass


def serve():
    while True:
        threading.Thread(target=relay, args=(listener.accept()[0],), daemon=True).start()


threading.Thread(target=serve, daemon=True).start()
with cluster:
    if cluster.call("run", "-n", 3, program, "--", 0, 300, limit=40)[0] != 0:
        cannot_tell("the job does not succeed with no fault")
    is_cut = True
    until(lambda: "node2 cannot be reached" in cluster.log("head0"), 60) or cannot_tell("node2 is not shunned")
    job = cluster.detach("-n", 3, program, "--", 1, 300)
    cluster.call("wait", job, limit=cut_s)
    is_cut = False
    status = cluster.call("wait", job, limit=60)[0]
    _, out, err = cluster.call("logs", job)
    if status != 0 or out.count("done") != 3:
        verdict(False, f"a cut ended the job with status {status} (None is a hang): {' '.join(err.split())}")
    verdict(True, "the allocation waited for the node")
