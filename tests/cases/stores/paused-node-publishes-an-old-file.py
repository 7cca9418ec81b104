#!/usr/bin/env python3
"""A node is paused while it is asked to publish, and wakes once a later job has replaced those files. It must not put the old ones back."""
import signal
import time

from stores_rig import (
    Cluster,
    Proxy,
    S3Server,
    allowing,
    cannot_tell,
    ending,
    error_reply,
    until,
    verdict,
)

FILES = 16
server = S3Server()
proxy = Proxy(server)


def start(command: str) -> str:
    return cluster.detach("--output=s3://bucket/out", "bash", "--", "-c", f"for i in {{1..{FILES}}}; do {command} > file$i; done")


def would_publish(head: str) -> bool:
    return (head.split()[0], "uploadId" in head) in (("PUT", False), ("POST", True))


with allowing(Cluster(), proxy.endpoint) as cluster:
    for what, command in ("short", "echo old"), ("empty", ":"):
        proxy.requests.clear()
        proxy.on_request = lambda head: error_reply(503, "SlowDown") if would_publish(head) else None
        first = start(command)
        if not until(lambda: sum(map(would_publish, proxy.requests)) >= FILES, 60):
            cannot_tell("the first job did not try to publish")
        cluster.signal(signal.SIGSTOP, "node0")
        proxy.behave()
        ending(cluster, first, 0)
        ending(cluster, start("echo new"), 0)
        cluster.signal(signal.SIGCONT, "node0")
        until(lambda: all(node["state"] == "up" for node in cluster.listing("nodes")), 60)
        time.sleep(2)
        old = sum((server.bucket / f"out/file{nth + 1}").read_text() != "new\n" for nth in range(FILES))
        if old:
            verdict(False, f"{old} of the later job's {FILES} files were replaced by the earlier one's {what} files")
verdict(True, "the later job's files stayed")
