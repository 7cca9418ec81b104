#!/usr/bin/env python3
"""A job with `--after` loses its room to a plain job during each of its first three listings. A sample that is added while it
then waits must still be read, since inputs are recorded when the job starts."""
from connector_rig import allowing

# isort: split
import threading
import time

from rig import Cluster, cannot_tell, verdict
from s3 import Proxy, S3Server

server = S3Server()
server.put("in/a", b"a\n")
proxy, asked, may_answer = Proxy(server), threading.Event(), threading.Event()


def hold(_):
    asked.set()
    may_answer.wait()


with allowing(Cluster(), proxy.endpoint) as cluster:
    cluster.call("tenant", "set", "default", "--max-threads=1")
    proxy.on_request = hold
    first = cluster.detach("sleep", "--", 3)
    job = cluster.detach(f"--after={first}", "--input=s3://bucket/in/", "--with=cat", "bash", "--", "-c", "cat in/*")
    for nth in 1, 2, 3:
        asked.wait(60) or cannot_tell(f"there was no listing number {nth}")
        other = cluster.detach("sleep", "--", 600)
        may_answer.set()
        time.sleep(8)
        if nth < 3:
            may_answer.clear()
            asked.clear()
        else:
            server.put("in/b", b"b\n")
        cluster.call("cancel", other)
    status, read = cluster.call("wait", job)[0], cluster.call("logs", job)[1].split()
verdict((status, read) == (0, ["a", "b"]), f"the job gave {status} and read {read}")
