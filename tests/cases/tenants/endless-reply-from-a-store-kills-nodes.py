#!/usr/bin/env python3
"""A tenant may use an S3 endpoint of its own, such as its laboratory's server. That answers a listing with 200 and a body that never ends.

The submission should fail, and the nodes should keep within their `--memory` of 512 MiB (O13, I6).
Instead a node collects the whole body, until its machine has no memory left. The leader then asks the next node, and so on.
This case kills a node that passes 1 GiB, as the kernel would later. With CONTROL=1 the body ends after 1 MiB.
"""
# Expected to fail.
import os
import socket
import threading
from contextlib import suppress

from rig import Cluster, build, until, verdict
from tenants_rig import CONTROL, MIB, ORDINARY, MemoryWatch, tenant


def answer(client: socket.socket) -> None:
    with client, suppress(OSError):
        client.recv(65536)
        client.sendall(b"HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n<ListBucketResult>")
        while client.sendall(b" " * MIB) or not CONTROL:
            pass


def serve(listener: socket.socket) -> None:
    while True:
        threading.Thread(target=answer, args=(listener.accept()[0],), daemon=True).start()


program = build(ORDINARY)
with Cluster(nodes=3, memory="512MiB") as cluster:
    threading.Thread(target=serve, args=(socket.create_server(("127.0.0.1", cluster.port + 99)),), daemon=True).start()
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        del os.environ[name]
    os.environ["AWS_ENDPOINT_URL"] = endpoint = f"http://127.0.0.1:{cluster.port + 99}"
    lab = tenant(cluster, "lab", "--max-threads", 1, "--max-memory", "32MiB", "--max-storage", "16MiB", "--stores", endpoint)
    watch = MemoryWatch(cluster, cluster.nodes, 1024)
    status = cluster.call("run", "--detach", "--input", "s3://bucket/folder/", program, config=lab)[0]
    until(lambda: len(watch.killed) == 3, 10)
    verdict(max(watch.peaks.values()) < 512, f"one `run` gave {status}, and {watch.killed or 'no nodes'} passed 1 GiB; peaks in MiB: {watch.peaks}")
