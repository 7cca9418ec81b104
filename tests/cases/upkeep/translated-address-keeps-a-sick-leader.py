#!/usr/bin/env python3
"""One controller's disk of three that takes no writes holds up nothing, since that leader gives way (OPERATIONS).

The heads reach one another, and themselves, through translated addresses, which `--peers` lists. Relays stand in for the translation.
Each must count three controllers, and not four with its own disk twice. The leader's syncs begin to fail, and a job that prints must still end.

With CONTROL=1 each head has its translated address in `--advertise`."""
import select
import socket
import subprocess
import threading

from rig import SCRATCH, Cluster, until, verdict
from upkeep_rig import CONTROL, await_health, leader


def translate(port, to):
    def relay(client):
        try:
            with client, socket.create_connection(("127.0.0.1", to)) as server:
                while data := (source := select.select([client, server], [], [])[0][0]).recv(65536):
                    (client if source is server else server).sendall(data)
        except OSError:
            pass

    def serve():
        while True:
            threading.Thread(target=relay, args=(listener.accept()[0],), daemon=True).start()

    listener = socket.create_server(("127.0.0.1", port))
    threading.Thread(target=serve, daemon=True).start()
    return f"127.0.0.1:{port}"


shim, cluster = SCRATCH / "failing-syncs.so", Cluster(nodes=2, heads=3)
subprocess.run(["gcc", "-O2", "-shared", "-fPIC", "tests/cases/control/failing-syncs.c", "-o", shim], check=True)
outer = [translate(cluster.port + 10 * index + 7, cluster.port + 10 * index) for index in range(3)]
for index in range(3):
    words = cluster.commands[f"head{index}"]
    words[words.index("--peers") + 1] = ",".join(outer)
    words += ["--advertise", outer[index]] * CONTROL
    cluster.env[f"head{index}"] = {"LD_PRELOAD": str(shim), "SICK_DISK": str(SCRATCH / f"sick{index}")}
with cluster:
    await_health(cluster)
    index = leader(cluster)
    job = cluster.detach("--with=sleep", "bash", "--", "-c", "for i in {1..10}; do echo $i; sleep 0.5; done")
    (SCRATCH / f"sick{index}").touch()
    has_ended = until(lambda: cluster.call("wait", job)[0] == 0, 120)
    verdict(has_ended, f"the leader's disk failed, and the job {'ended' if has_ended else 'did not end'}")
