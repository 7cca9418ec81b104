#!/usr/bin/env python3
# Needs root.
"""Cutting a node off may cost time, and publishing "is refused only if they agree" (STORES.md).

A bucket's policy admits one node of three. While two jobs publish, nobody can dial that node for a while, though it keeps its lease.
One job is about to begin an upload, which the other two nodes are refused. The other looks for a name under which to keep an earlier
result, and every name is hidden from them. Both must wait and succeed, and no name may be skipped.
CONTROL=1 makes no cut.

Cause: `ask_in_turn` in crates/controller/src/stores/client.rs gave a silent node no say from the moment that it was out of reach."""

import os
import sys
import threading
from contextlib import suppress
from pathlib import Path

sys.path.append("tests/cases/control")
from cut_links import cut, mark_members

# isort: split
from listings import job_row
from rig import Cluster, missed, until, verdict
from s3 import Proxy, S3Server, error_reply
from store_cases import CONTROL, about, allowing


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

    def _relay(self, client):
        port = client.getpeername()[1]
        self.connection.is_admitted = is_from(cluster.running["node2"].pid, port)
        super()._relay(client)


def answer(head):
    if not proxy.connection.is_admitted:
        return error_reply(403, "AccessDenied")
    for step in STEPS:
        if head.startswith(step) and not is_healed.is_set():
            reached.add(step)
            return error_reply(503, "SlowDown")


def have_ended():
    return all(about(cluster, job).get("ended_at") for job in jobs)


STEPS = {"POST /bucket/out/result?uploads", "HEAD /bucket/old/.tidewater-result"}
server, cluster = S3Server(), Cluster()
server.put("old/result", b"earlier\n")
proxy, reached, is_healed = Policy(server), set(), threading.Event()
proxy.on_request = answer
mark_members(cluster)
with allowing(cluster, proxy.endpoint):
    jobs = [
        cluster.detach(
            f"--output=s3://bucket/{it}/", "bash", "--", "-c", "echo 42 > result"
        )
        for it in ("out", "old")
    ]
    until(lambda: reached == STEPS, 90) or missed(f"the jobs got only to {reached}")
    if not CONTROL:
        cut(cluster, *[(it, "node2") for it in ("head0", "node0", "node1")])
        until(lambda: "node2 cannot be reached" in cluster.log("head0"), 60) or missed(
            "the cut was not noticed"
        )
        until(have_ended, 40)
        cut(cluster)
    is_healed.set()
    until(have_ended, 120) or missed("the jobs did not end")
    found = [job_row(cluster, job) for job in jobs]
kept = sorted(it.name for it in (server.bucket / "old").glob(".tidewater-*"))
verdict(
    all(it["exit_status"] == 0 for it in found)
    and kept == [f".tidewater-result.before-{jobs[1]}"],
    f"the earlier result is in {kept}, and the jobs gave {[(it['exit_status'], it['reason']) for it in found]}",
)
