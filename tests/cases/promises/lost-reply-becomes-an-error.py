#!/usr/bin/env python3
# Expected to fail.
"""docs/API.md says that any request may be repeated after a lost reply, and the command line does repeat them.
When the first reply to `tenant remove` or `forget` is lost, the thing is done, but the command exits 125 and says that there is no such tenant or node."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *
import select, socket, threading

lose_next = threading.Event()


def relay(client, loses):
    """Passes bytes both ways. If it `loses`, nothing comes back once the handshake is over, and it hangs up."""
    server, answered_bytes, shaken = socket.create_connection(("127.0.0.1", cluster.port + 1)), 0, False
    with client, server:
        while ready := select.select([client, server], [], [], 2)[0]:
            if not (data := ready[0].recv(65536)):
                return
            if ready[0] is client:
                shaken = answered_bytes > 500  # It has had the certificate.
                server.sendall(data)
            elif not (loses and shaken):
                answered_bytes += len(data)
                client.sendall(data)


def serve(listener):
    while True:
        client, loses = listener.accept()[0], lose_next.is_set()
        lose_next.clear()
        threading.Thread(target=relay, args=(client, loses), daemon=True).start()


with Cluster(nodes=3) as cluster:
    listener, config = socket.create_server(("127.0.0.1", cluster.port + 98)), SCRATCH / "relayed.toml"
    threading.Thread(target=serve, args=(listener,), daemon=True).start()
    config.write_bytes(cluster.certs("config", f"https://127.0.0.1:{cluster.port + 98}"))
    cluster.kill("node2")
    until(lambda: any(node["state"] == "down" for node in cluster.listing("nodes")), 30)
    failed = []
    for command in ("tenant add guest", "tenant set guest --weight 2", "tenant revoke guest", "tenant remove guest", "undrain node0", "forget node2"):
        lose_next.set()
        status, _, err = cluster.call(*command.split(), config=config)
        if status != 0:
            failed.append(f"`{command}` gave {status} ({err.strip().split(';')[0]})")
    verdict(not failed, "; ".join(failed) or "every command outlived a lost reply")
