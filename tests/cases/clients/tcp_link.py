"""A plain TCP link between the command line and a cluster's first controller. It sees only TLS, and changes no byte."""
import contextlib
import socket
import threading

from rig import SCRATCH


def linked(cluster, new_connection, piece=65536):
    """Returns a client's config. `new_connection()` gives `carry(is_request, data)`, which may sleep, or return False to hang up."""
    def pump(source, sink, carry, is_request):
        with contextlib.suppress(OSError):
            while data := source.recv(piece):
                if carry(is_request, data) is False:
                    source.shutdown(socket.SHUT_RDWR)
                    break
                sink.sendall(data)
        carry(is_request, b"")
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def serve():
        while True:
            client, carry = listener.accept()[0], new_connection()
            try:
                server = socket.create_connection(("127.0.0.1", cluster.port + 1))
            except OSError:
                client.close()
                continue
            for source, sink in (client, server), (server, client):
                sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=pump, args=(source, sink, carry, source is client), daemon=True).start()

    listener = socket.create_server(("127.0.0.1", 0))
    port = listener.getsockname()[1]
    threading.Thread(target=serve, daemon=True).start()
    config = SCRATCH / f"link-{port}.toml"
    config.write_bytes(cluster.certs("config", f"https://127.0.0.1:{port}"))
    return config
