#!/usr/bin/env python3
# Expected to fail.
"""One controller's disk of three that takes no writes holds up nothing, since that leader gives way (OPERATIONS).

Trigger: the heads reach one another, and themselves, through translated addresses, which `--peers` lists. Relays stand in for the translation.
`health` is content. Then the leader's syncs begin to fail. It never gives way, so no job can print or end until it is killed.

Cause: `Args::others` (crates/controller/src/args.rs) leaves out of `--peers` only what resolves to the address on which it listens, so each head
counts four controllers, and its own disk twice. `Store::outage` (store/outage.rs) then wants three writable others, of which it is one itself.

With CONTROL=1 each head has its translated address in `--advertise`."""
import select
import socket
import subprocess
import threading

from rig import SCRATCH, Cluster, missed, verdict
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
    if cluster.call("wait", job, limit=35)[0] == 0:
        verdict(True, "the job ended although the leader's disk failed")
    waiting = [it["waiting"] for it in cluster.listing("jobs") if it["id"] == job]
    leader(cluster) == index or missed("the leader has changed, and the job is only slow")
    cluster.kill(f"head{index}")
    verdict(False, f"the sick leader still led after 35 s, and the job said {waiting}; once it was killed the job had status {cluster.call('wait', job)[0]}")
