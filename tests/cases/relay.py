"""A relay between the command line and a cluster's first controller, which can lose replies."""
import select, socket, threading

from rig import SCRATCH


def relayed(cluster, loses_reply):
    """Returns a client's config. Whenever the controller has bytes for the client and `loses_reply()`, the relay hangs up instead."""
    def relay(client):
        with client, socket.create_connection(("127.0.0.1", cluster.port + 1)) as server:
            try:
                while True:
                    source = select.select([client, server], [], [])[0][0]
                    if not (data := source.recv(65536)) or (source is server and loses_reply()):
                        return
                    (client if source is server else server).sendall(data)
            except OSError:
                pass

    def serve():
        while True:
            threading.Thread(target=relay, args=(listener.accept()[0],), daemon=True).start()

    listener, config = socket.create_server(("127.0.0.1", cluster.port + 98)), SCRATCH / "relayed.toml"
    threading.Thread(target=serve, daemon=True).start()
    config.write_bytes(cluster.certs("config", f"https://127.0.0.1:{cluster.port + 98}"))
    return config
