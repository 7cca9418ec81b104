#!/usr/bin/env python3
"""S3 refuses one node of three with 403, as a bucket's policy on source addresses does. Tasks that all write `result` are run one by one.

A call that fails on one node is tried on others, and a task never replaces what another index has published (STORES.md). The
credentials may read the folder. But that node's refused HEAD counts as "no task has this name", and a sound node then publishes over
another task's result. Every task succeeds. CONTROL=1 refuses no node.
"""
from connector_rig import CONTROL, allowing, contents

# isort: split
import os
import socket
import threading
from contextlib import suppress
from pathlib import Path

from rig import Cluster, cannot_tell, verdict
from s3 import Proxy, S3Server, error_reply

TASKS = 12


def is_from(pid, port):
    rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    sockets = {f"socket:[{row[9]}]" for row in rows if row[1].endswith(f":{port:04X}")}
    for descriptor in Path(f"/proc/{pid}/fd").iterdir():
        with suppress(OSError):
            if os.readlink(descriptor) in sockets:
                return True
    return False


class Policy(Proxy):
    connection = threading.local()

    def _relay(self, client: socket.socket) -> None:
        self.connection.is_refused = not CONTROL and is_from(cluster.running["node2"].pid, client.getpeername()[1])
        super()._relay(client)


server, cluster = S3Server(), Cluster()
proxy = Policy(server)
proxy.on_request = lambda _: error_reply(403, "AccessDenied") if proxy.connection.is_refused else None
with allowing(cluster, proxy.endpoint):
    for task in range(TASKS):
        status, _, err = cluster.call("run", f"--array={task}", "--output=s3://bucket/out/", "bash", "--", "-c", "echo $TIDEWATER_INDEX > result")
        if status != 0:
            cannot_tell(f"task {task} gave {status}: {err}")
found = contents(server.bucket / "out")
lost = [task for task in range(TASKS) if str(task) not in found.values()]
verdict(not lost, f"all {TASKS} tasks succeeded, and the bucket lacks the results of {lost}")
