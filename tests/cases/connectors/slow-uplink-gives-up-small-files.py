#!/usr/bin/env python3
# Expected to fail.
"""A slow store makes a job wait, and its files are then published (STORES.md). No fault. It takes over three minutes, and hardly any CPU.

The way to S3 carries 4 Mbit/s, and a job has 64 results of 1 MiB. They share that, and are given up after 76 s though each is moving, and
again at the next try. CONTROL=1 has 16 results.

Cause: `unless_stalled` in crates/objects/src/sending.rs sees a body move only until it is in the socket's buffer, which a small one is at
once. It then has a fixed time, as if it had 64 KiB/s to itself."""

import contextlib
import socket
import threading
import time

from listings import job_row
from rig import Cluster, missed, until, verdict
from s3 import S3Server
from store_cases import CONTROL, MIB, about, allowing

SIZE, BYTES_PER_S = MIB, 500e3
server, turn, parts = S3Server(), threading.Lock(), []
listener = socket.create_server(("127.0.0.1", server.port + 1))
listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
free_at = 0.0


def pump(source, sink, is_upward):
    global free_at
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 14):
            if is_upward:
                parts.extend(
                    [data.split()[1].split(b"&")[0]]
                    if data.startswith(b"PUT /bucket/")
                    else []
                )
                with turn:
                    done_at = free_at = (
                        max(free_at, time.time()) + len(data) / BYTES_PER_S
                    )
                time.sleep(max(0, done_at - time.time()))
            sink.sendall(data)
    with contextlib.suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)


def serve():
    while True:
        node, store = (
            listener.accept()[0],
            socket.create_connection(("127.0.0.1", server.port)),
        )
        for ends in (node, store, True), (store, node, False):
            threading.Thread(target=pump, args=ends, daemon=True).start()


threading.Thread(target=serve, daemon=True).start()
server.use(endpoint := f"http://127.0.0.1:{server.port + 1}")
with allowing(Cluster(nodes=2, cpus=1), endpoint) as cluster:
    job = cluster.detach(
        "--output=s3://bucket/out/",
        "--with=head",
        "bash",
        "--",
        "-c",
        f"for i in {{1..{16 if CONTROL else 64}}}; do head -c {SIZE} /dev/urandom > r$i; done",
    )
    until(lambda: parts, 180) or missed("no part was begun")
    repeats = lambda: len(parts) - len(set(parts))
    until(
        lambda: (
            time.sleep(2) or about(cluster, job).get("ended_at") or repeats() >= 128
        ),
        330,
    ) or missed(f"{len(parts)} parts were begun")
    found = job_row(cluster, job)
verdict(
    found["exit_status"] == 0,
    f"{repeats()} of {len(set(parts))} parts were sent again, and the job says: {found['reason'] or found['waiting']}",
)
