"""A link on which one connection stalls just as it carries a request. The command repeats that on another. No byte is changed."""
import contextlib
import os
import socket
import threading
import time

from rig import SCRATCH, cannot_tell


class Stall:
    """Holds back the `nth` request, counted from 1, of over `least` bytes, until `recover`. With CONTROL=1 it is then lost instead.

    It goes by the lengths of TLS records. The handshake's last one is shorter than any request.
    A request that fills a record is an upload, and is not counted. The folder gets so many names that a job's view is one of those."""

    def __init__(self, cluster, nth=1, least=100):
        self.cluster, self.left, self.least = cluster, nth, least
        self.is_uploading = False
        for number in range(600):
            (SCRATCH / f"{number:060}").touch()
        self.stalled, self.recovers = threading.Event(), threading.Event()
        listener = socket.create_server(("127.0.0.1", 0))
        port = listener.getsockname()[1]
        self.config = SCRATCH / f"stall-{port}.toml"
        self.config.write_bytes(cluster.certs("config", f"https://127.0.0.1:{port}"))
        threading.Thread(target=self._serve, args=(listener,), daemon=True).start()

    def _serve(self, listener):
        while True:
            ends = listener.accept()[0], socket.create_connection(("127.0.0.1", self.cluster.port + 1))
            for pump in self._requests, self._replies:
                threading.Thread(target=pump, args=ends, daemon=True).start()

    def _replies(self, client, server):
        with contextlib.suppress(OSError):
            while data := server.recv(65536):
                self.is_uploading = False
                client.sendall(data)

    def _requests(self, client, server):
        with contextlib.suppress(OSError), client.makefile("rb") as records:
            while head := records.read(5):
                body = records.read(int.from_bytes(head[3:], "big"))
                self.is_uploading |= len(body) > 16000
                if head[0] == 23 and len(body) > self.least and not self.is_uploading:
                    self.left -= 1
                    if self.left == 0:
                        self.stalled.set()
                        self.recovers.wait()
                        if os.environ.get("CONTROL"):
                            break
                server.sendall(head + body)
            time.sleep(0.2)  # The hangup comes after the request.
            server.shutdown(socket.SHUT_RDWR)

    def call(self, *words):
        status, out, err = self.cluster.call(*words, config=self.config)
        if not self.stalled.is_set():
            cannot_tell(f"no request of {words} stalled")
        return status, out.strip(), err.strip()

    def succeed(self, *words):
        if (reply := self.call(*words))[0] != 0:
            cannot_tell(f"{words} gave {reply}")

    def recover(self):
        self.recovers.set()
