#!/usr/bin/env python3
# Needs root.
"""The controller's end of a connection is lost in the middle of a fetch, and nothing tells the client, as when a machine restarts.
The fetch must find that out and go on, and not wait for the two minutes that it allows a controller that is only slow."""
import select
import socket
import threading
from contextlib import suppress

from rig import SCRATCH, Cluster, cannot_tell, verdict

TCP_REPAIR, SIZE = 19, 3_000_000  # A socket that is under repair closes without a word.
is_lost = threading.Event()


def carry(near):
    with near, socket.create_connection(("127.0.0.1", cluster.port + 1)) as far, suppress(OSError):
        carried = 0
        while is_lost.is_set() or carried < SIZE / 3:
            source = select.select([near, far], [], [])[0][0]
            if not (piece := source.recv(1 << 16)):
                return
            (far if source is near else near).sendall(piece)
            carried += len(piece)
        threading.Event().wait(1)  # The client's last acknowledgement would draw a reset.
        near.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, 1)
        is_lost.set()


def serve():
    while True:
        threading.Thread(target=carry, args=[listener.accept()[0]], daemon=True).start()


with Cluster() as cluster:
    job = cluster.detach("--with=head", "sh", "--", "-c", f"head -c {SIZE} /dev/urandom > result")
    cluster.call("wait", job)
    listener, config = socket.create_server(("127.0.0.1", 0)), SCRATCH / "relayed.toml"
    config.write_text(cluster.config.read_text().replace(cluster.urls[0], f"https://127.0.0.1:{listener.getsockname()[1]}"))
    threading.Thread(target=serve, daemon=True).start()
    status, _, err = cluster.call("fetch", job, config=config, limit=60)
    if not is_lost.is_set():
        cannot_tell(f"no connection was lost, and fetch gave {status}: {err}")
    verdict(status == 0 and (SCRATCH / "result").stat().st_size == SIZE, f"fetch gave {status}: {err!r}")
