#!/usr/bin/env python3
"""A store that is slow, throttles, cuts replies or is down costs time. One that refuses fails the job clearly."""
import time

from stores_rig import (
    CHANCE,
    MIB,
    Cluster,
    Proxy,
    S3Server,
    allowing,
    await_reason,
    demand,
    ending,
    error_reply,
    expect,
    verdict,
)

server = S3Server()
proxy, right = Proxy(server), server.put("data", CHANCE.randbytes(40 * MIB)) + "  data\n"
SUM = ["--input=s3://bucket/data", "--checkpoint-every=1s", "md5sum", "--", "data"]


def answer_reads(status: int, code: str, part: float = 1) -> None:
    proxy.behave()
    proxy.on_request = lambda head: error_reply(status, code) if head.startswith("GET") and CHANCE.random() < part else None


def expect_right_sum() -> None:
    """`run` may say why the job waits, and nothing else."""
    status, out, err = cluster.call("run", *SUM, limit=240)
    is_quiet = all("is waiting: its store is being tried again" in line for line in err.splitlines())
    demand((status, out) == (0, right) and is_quiet, f"run gave {status}, {out!r} and {err!r}")


with allowing(Cluster(), proxy.endpoint) as cluster:
    proxy.on_reply = lambda *_: not time.sleep(0.02)
    expect(cluster, SUM, 0, right)
    proxy.on_reply = lambda _, piece: CHANCE.random() > len(piece) / (6 * MIB)
    expect_right_sum()
    for status, code in (503, "SlowDown"), (500, "InternalError"), (429, ""):
        answer_reads(status, code, 0.5)
        expect_right_sum()

    answer_reads(503, "SlowDown")
    job, cancelled = cluster.detach(*SUM), cluster.detach(*SUM)
    await_reason(cluster, job, "SlowDown")
    server.stop()
    proxy.behave()
    expect(cluster, SUM, 125, err="cannot read an input: s3://bucket/data")
    expect(cluster, ["echo", "--", "others run"], 0, "others run\n")
    for node in cluster.nodes:
        demand(cluster.call("move", job, "--to", node, limit=20)[0] == 0, "a thread that waits for its store cannot be moved")
    cluster.call("cancel", cancelled)
    ending(cluster, cancelled, 130)
    server.start()
    ending(cluster, job, 0, right)

    answer_reads(403, "AccessDenied")
    expect(cluster, SUM, 125, err="403 Forbidden (AccessDenied)")
    demand(not any("will be restored" in cluster.log(node) for node in cluster.nodes), "a worker was lost")
verdict(True, "every job gave the right answer, or a clear error")
