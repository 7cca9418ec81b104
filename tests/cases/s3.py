"""A real S3 server on loopback, and a proxy before it that can misbehave."""
import atexit
import hashlib
import os
import secrets
import select
import shutil
import signal
import socket
import subprocess
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from ports import claim_ports
from rig import SCRATCH, cannot_tell, skip, until


class S3Server:
    """rclone, which checks signatures, and keeps `s3://bucket/KEY` as the file `self.bucket / KEY`. With a folder of `keys`, it speaks HTTPS."""

    def __init__(self, folder: Path = SCRATCH / "s3", keys: Path | None = None) -> None:
        usage = shutil.which("rclone") and subprocess.run(["rclone", "serve", "s3", "--help"], capture_output=True, check=False).stdout
        if not usage or b"--auth-key" not in usage:
            skip("there is no rclone that can serve S3; `cargo xtask test` fetches one")
        self.port, self._claim = claim_ports()
        self.endpoint, self.bucket = f"{'https' if keys else 'http'}://127.0.0.1:{self.port}", folder / "bucket"
        self._tls = [f"--cert={keys}/cert.pem", f"--key={keys}/key.pem"] if keys else []
        self.key_id, self.secret = secrets.token_hex(10), secrets.token_hex(20)
        self.bucket.mkdir(parents=True)
        self.start()
        atexit.register(self.stop)
        self.use(self.endpoint)

    def start(self) -> None:
        words = ["--config=", f"--addr=127.0.0.1:{self.port}", f"--auth-key={self.key_id},{self.secret}", *self._tls]
        with open(SCRATCH / "s3.log", "a") as log:
            # It can listen before it handles the SIGHUP of `refresh`, which would kill it.
            self.process = subprocess.Popen(["nohup", "rclone", "serve", "s3", *words, self.bucket.parent], stdout=log, stderr=log)
        if not until(self._is_listening, 30):
            cannot_tell("the S3 server did not start")

    def _is_listening(self) -> bool:
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", self.port)) == 0

    def stop(self) -> None:
        self.process.kill()
        self.process.wait()

    def use(self, endpoint: str) -> None:
        """Points every later command at `endpoint`, with this server's credentials and no others."""
        for name in [name for name in os.environ if name.startswith("AWS_")]:
            del os.environ[name]
        os.environ.update(AWS_ENDPOINT_URL=endpoint, AWS_ACCESS_KEY_ID=self.key_id, AWS_SECRET_ACCESS_KEY=self.secret)

    def put(self, key: str, contents: bytes) -> str:
        """Returns the MD5 of the contents."""
        (self.bucket / key).parent.mkdir(parents=True, exist_ok=True)
        (self.bucket.parent / "new").write_bytes(contents)
        (self.bucket.parent / "new").rename(self.bucket / key)
        self.refresh()
        return hashlib.md5(contents).hexdigest()

    def refresh(self) -> None:
        """Must follow any change to the folder."""
        self.process.send_signal(signal.SIGHUP)
        time.sleep(0.1)


def error_reply(status: int, code: str) -> bytes:
    return f"HTTP/1.1 {status} Error\r\nConnection: close\r\n\r\n<Error><Code>{code}</Code></Error>".encode()


class Proxy:
    """`on_request` is given each request's head, and may return a reply to send instead. `on_reply` is given that
    head and each piece of the real reply, and the connection is cut unless it returns true. Either may sleep."""

    def __init__(self, server: S3Server) -> None:
        self.behave()
        self.requests: list[str] = []
        self._server_port, self._listener = server.port, socket.create_server(("127.0.0.1", server.port + 1))
        self.endpoint = f"http://127.0.0.1:{server.port + 1}"
        threading.Thread(target=self._serve, daemon=True).start()
        server.use(self.endpoint)

    def behave(self) -> None:
        self.on_request: Callable[[str], bytes | None] = lambda _: None
        self.on_reply: Callable[[str, bytes], bool] = lambda _head, _piece: True

    def _serve(self) -> None:
        while True:
            threading.Thread(target=self._relay, args=(self._listener.accept()[0],), daemon=True).start()

    def _relay(self, client: socket.socket) -> None:
        head = ""
        with suppress(OSError), client, socket.create_connection(("127.0.0.1", self._server_port)) as server:
            with suppress(OSError):
                while data := (source := select.select([client, server], [], [])[0][0]).recv(1 << 18):
                    if source is server and not self.on_reply(head, data):
                        return
                    if source is client and b" /bucket" in data[:15]:
                        head = data.split(b"\r\n\r\n")[0].decode()
                        self.requests.append(head)
                        if reply := self.on_request(head):
                            client.sendall(reply)
                            client.shutdown(socket.SHUT_WR)
                            while client.recv(1 << 18):
                                pass
                            return
                    (client if source is server else server).sendall(data)
            # The server may have acted for a client that has died.
            server.settimeout(2)
            self.on_reply(head, server.recv(1 << 18))
