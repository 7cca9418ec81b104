#!/usr/bin/env python3
"""The controller is killed as a second task is about to free a name that the first had. Both results must end under their tasks' names."""
import threading

from stores_rig import Cluster, Proxy, S3Server, allowing, ending, error_reply, verdict

server, is_freeing, has_restarted = S3Server(), threading.Event(), threading.Event()
proxy = Proxy(server)


def on_request(head: str) -> bytes | None:
    if head.startswith("DELETE /bucket/out/r ") and not has_restarted.is_set():
        is_freeing.set()
        return error_reply(503, "SlowDown")
    return None


server.put("out/r", b"earlier\n")
proxy.on_request = on_request
with allowing(Cluster(), proxy.endpoint) as cluster:
    job = cluster.detach("--array=0-2", "--output=s3://bucket/out/", "bash", "--", "-c", "echo $TIDEWATER_INDEX > r")
    if not is_freeing.wait(60):
        verdict(False, "no task freed the name")
    cluster.kill("head0")
    has_restarted.set()
    cluster.start("head0")
    ending(cluster, job, 0, why="NAME.task-INDEX")
found = {it.name: it.read_text().strip() for it in (server.bucket / "out").iterdir()}
verdict(found == {f"r.before-{job}": "earlier"} | {f"r.task-{it}": str(it) for it in range(3)}, f"the bucket has {found}")
