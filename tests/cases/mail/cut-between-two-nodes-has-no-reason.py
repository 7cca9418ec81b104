#!/usr/bin/env python3
"""Two ranks talk across a cut between just their two nodes, which are too far apart among eight to ping each other as neighbours.
The job must say why it waits, and must end once the cut is mended."""
import contextlib
import os
import select
import socket
import threading
from pathlib import Path

from rig import Cluster, build, cannot_tell, until, verdict

program = build(Path(__file__).parent.parent / "queue/needs.c", "-pthread")
cluster, cut = Cluster(nodes=8), threading.Event()


def is_from(node, port, client_port):
    ends = [f"0100007F:{it:04X}" for it in (client_port, port)]
    sockets = {f"socket:[{words[9]}]" for words in map(str.split, Path("/proc/net/tcp").read_text().splitlines()) if words[1:3] == ends}
    for link in Path(f"/proc/{cluster.running[node].pid}/fd").iterdir():
        with contextlib.suppress(OSError):
            if os.readlink(link) in sockets:
                return True
    return not sockets


def relay(client, address, port, other):
    with contextlib.suppress(OSError, KeyError), client, socket.create_connection(("127.0.0.1", port - 40)) as server:
        is_cleared = False
        while data := (source := select.select([client, server], [], [])[0][0]).recv(65536):
            if cut.is_set() and not (is_cleared := is_cleared or not is_from(other, port, address[1])):
                return
            (client if source is server else server).sendall(data)


def serve(listener, *how):
    while True:
        threading.Thread(target=relay, args=(*listener.accept(), *how), daemon=True).start()


for index, other in (0, "node4"), (4, "node0"):
    port = cluster.port + 90 + index
    cluster.commands[f"node{index}"] += ["--advertise", f"127.0.0.1:{port}"]
    threading.Thread(target=serve, args=(socket.create_server(("127.0.0.1", port)), port, other), daemon=True).start()
commands, cluster.nodes = {node: cluster.commands.pop(node) for node in cluster.nodes}, []
with cluster:
    # Nodes get their ids in the order in which they join.
    for count, (node, words) in enumerate(commands.items(), 1):
        cluster.commands[node] = words
        cluster.start(node)
        until(lambda count=count: len(cluster.listing("nodes")) == count, 90) or cannot_tell(f"{node} did not join")
    cut.set()
    others = [node for node in commands if node not in ("node0", "node4")]
    for node in others:
        cluster.call("drain", node)
    job = cluster.detach("-n", 2, "--reserve", "1200MiB", program, "--", "piece-kib", 1, "send", 1, "receive", 1)
    until(lambda: {it["node"] for it in cluster.listing("threads", job)} == {"node0", "node4"}, 60) or cannot_tell("the job did not start")
    is_explained = until(lambda: any("cannot reach" in (it["waiting"] or "") for it in cluster.listing("jobs")), 60)
    listed = cluster.listing("jobs")
    cut.clear()
    status = cluster.call("wait", job, limit=90)[0]
verdict(is_explained and status == 0, f"during the cut it waited for {[it['waiting'] for it in listed]}, and it ended with {status}")
