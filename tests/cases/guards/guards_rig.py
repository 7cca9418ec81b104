"""What these cases share: tenants, plain requests to the API, a member's own figures, and a standard error that can stall."""
import filecmp
import http.client
import json
import os
import select
import ssl
import threading
import tomllib
from contextlib import suppress
from pathlib import Path

from rig import SCRATCH, cannot_tell, until

HERE = Path(__file__).resolve().parent
CONTROL = os.environ.get("CONTROL") == "1"
ORDINARY = Path("tests/cases/security/ordinary.c")


def tenant(cluster, name, *settings):
    """Adds a tenant, and returns its client config."""
    cluster.call("tenant", "add", name, *settings)[0] == 0 or cannot_tell(f"tenant {name} was not added")
    config = SCRATCH / f"{name}.toml"
    config.write_text(cluster.call("tenant", "token", name, "--config")[1])
    return config


def connect(url, limit):
    return http.client.HTTPSConnection(url.removeprefix("https://"), context=ssl._create_unverified_context(), timeout=limit)


def leader_of(cluster):
    """The number of the controller that says it is ready, or None."""
    for nth, url in enumerate(cluster.urls):
        api = connect(url, 10)
        with suppress(OSError, http.client.HTTPException):
            api.request("GET", "/readyz")
            if api.getresponse().status == 200:
                return nth
    return None


def await_leader(cluster):
    found = until(lambda: [nth for nth in [leader_of(cluster)] if nth is not None], 120)
    return found[0] if found else cannot_tell("no controller leads")


class Api:
    """One connection to the controller that leads now."""

    def __init__(self, cluster, config, limit=120):
        self.headers = {"Authorization": "Bearer " + tomllib.loads(config.read_text())["token"], "Content-Type": "application/json"}
        self.connection = connect(cluster.urls[await_leader(cluster)], limit)

    def ask(self, method, path, body=None):
        """Returns the status, which is None if no reply came, and the reply."""
        try:
            self.connection.request(method, path, None if body is None else json.dumps(body), self.headers)
            reply = self.connection.getresponse()
            data = reply.read()
        except (OSError, http.client.HTTPException) as error:
            self.connection.close()
            return None, repr(error)
        return reply.status, json.loads(data) if data and reply.getheader("Content-Type") == "application/json" else data


def digest_of(cluster, program):
    """That of a file which has been uploaded."""
    return next(it.name for it in cluster.folder.glob("head*/blobs/*") if len(it.name) == 64 and filecmp.cmp(it, program, shallow=False))


def resident_mib(cluster, name):
    lines = Path(f"/proc/{cluster.running[name].pid}/status").read_text().splitlines()
    return next((int(line.split()[1]) >> 10 for line in lines if line.startswith("RssAnon")), 0)


def cpu_seconds(cluster, name):
    fields = Path(f"/proc/{cluster.running[name].pid}/stat").read_text().rpartition(") ")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


class LogPipe:
    """Gives a member a pipe for its standard error, as a log collector does, and copies that to its usual log. Make it before the member starts."""

    def __init__(self, cluster, name):
        self.path, self.log = cluster.folder / f"{name}.pipe", cluster.folder / f"{name}.log"
        os.mkfifo(self.path)
        self.pipe, self.reading = os.open(self.path, os.O_RDWR | os.O_NONBLOCK), threading.Lock()
        cluster.wrappers[name] = ["sh", "-c", 'exec "$@" 2>"$0"', self.path]
        threading.Thread(target=self._collect, daemon=True).start()

    def _collect(self):
        while select.select([self.pipe], [], []):
            with self.reading, suppress(OSError), open(self.log, "ab") as log:
                log.write(os.read(self.pipe, 1 << 16).replace(b"\0", b""))

    def stall(self):
        """The collector stops reading. The pipe is filled at once, as the member's own lines would fill it in time."""
        self.reading.acquire()
        for size in 4096, 1:
            with suppress(BlockingIOError):
                while True:
                    os.write(self.pipe, bytes(size))

    def resume(self):
        self.reading.release()
