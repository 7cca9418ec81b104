#!/usr/bin/env python3
"""Files are published whole, once and with no litter, while the store throttles and loses replies, and nodes and the controller are killed."""
import os
import re
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from glob import glob

from stores_rig import (
    CHANCE,
    MIB,
    SHARED,
    Cluster,
    Proxy,
    S3Server,
    allowing,
    cannot_tell,
    demand,
    ending,
    error_reply,
    until,
    verdict,
)

server, data = S3Server(), CHANCE.randbytes(90 * MIB + 77)
proxy, published, opened, closed, wrong = Proxy(server), Counter(), set(), set(), []
has_ended = threading.Event()
(SHARED / "data").write_bytes(data)
WANTED = {"large": data, "sparse": data[:99] + bytes(20 * MIB - 99)} | {f"small{nth}": data[:nth] for nth in range(20)}
SCRIPT = "cat data > large; head -c 99 data > sparse; truncate -s 20M sparse; for i in {0..19}; do head -c $i data > small$i; done"


def start(url: str) -> str:
    return cluster.detach(f"--input={SHARED.as_uri()}/data", f"--output={url}", "--with=cat", "--with=head", "--with=truncate", "bash", "--", "-c", SCRIPT)


def on_reply(head: str, piece: bytes) -> bool:
    method, name, query = re.match(r"(\w+) /bucket/out/([^ ?]+)(\S*)", head).groups()
    if piece.startswith(b"HTTP/1.1 2"):
        published[name] += (method, "uploadId" in query) in (("PUT", False), ("POST", True))
        (opened if method == "PUT" else closed).update(re.findall(r"uploadId=([^&]+)", query))
    return CHANCE.random() > 0.25


def watch_folder() -> None:
    """Reads each file as soon as it has its final name. From then on it must stay as it is, or be replaced whole."""
    seen = {}
    while not has_ended.wait(0.002):
        for name, contents in WANTED.items():
            if name in seen or (SHARED / "out" / name).exists():
                with open(SHARED / "out" / name, "rb") as file:
                    facts = os.fstat(file.fileno())
                    version = facts.st_ino, facts.st_size, facts.st_mtime_ns
                    if seen.get(name) != version and (facts.st_size != len(contents) or file.read() != contents):
                        wrong.append(name)
                    seen[name] = version


def restart(*names: str) -> None:
    cluster.kill(*names)
    cluster.start(*names)


def parts() -> int:
    return sum("partNumber" in head for head in proxy.requests)


with allowing(Cluster(), proxy.endpoint) as cluster, ThreadPoolExecutor() as pool, ExitStack() as at_end:
    at_end.callback(has_ended.set)
    proxy.on_request = lambda head: error_reply(503, "SlowDown") if head.startswith("PUT") else None
    job = start("s3://bucket/out")
    until(parts, 60)
    proxy.on_reply = on_reply
    proxy.on_request = lambda _: error_reply(503, "SlowDown") if CHANCE.random() < 0.5 else time.sleep(0.3)
    for victim in "node0", "head0", "node1":
        demand(until(lambda before=parts(): parts() > before + 2, 60), "no parts are being sent")  # noqa: B008
        restart(victim)
    ending(cluster, job, 0)
    demand(+published == Counter(list(WANTED)), f"the files were published so often: {published}")
    demand(len(opened) > 2 and opened <= closed, f"the uploads {opened} had parts, and only {closed} were closed")

    watcher = pool.submit(watch_folder)
    job, deadline = start(f"{SHARED.as_uri()}/out"), time.time() + 60
    while not glob(f"{SHARED}/out/.tidewater-*/*"):
        if time.time() > deadline:
            cannot_tell("no upload was seen under way")
    restart("head0", "node2")
    ending(cluster, job, 0)
    for folder in server.bucket / "out", SHARED / "out":
        demand({file.name for file in folder.iterdir()} == set(WANTED), f"{folder} holds {list(folder.iterdir())}")
        demand(all((folder / name).read_bytes() == contents for name, contents in WANTED.items()), f"a file in {folder} is wrong")
demand(not watcher.exception(), f"a published file could not be read: {watcher.exception()!r}")
demand(+published == Counter(list(WANTED)), f"by the end, the files had been published so often: {published}")
verdict(not wrong, f"{len(set(wrong))} files were seen wrong or in part under their final names")
