#!/usr/bin/env python3
# Expected to fail.
"""A successful job's files are published, and a call that fails on one node is tried on others (STORES.md). No fault.

Forty users fetch a large result at once while another job publishes in S3. When the downloads are long over, that job still says that a healthy
node "has not answered", and makes no request. It waits out the call's 15 minutes. The links are slowed for a few seconds to make this certain,
but it also shows at 400 Mbit/s. CONTROL=1 has eight downloads.

Cause: `Responder::reply` in crates/transport/src/message/serve.rs ignores that `Outbox::push` has refused a reply, which it does while 64 MiB
of others wait, here chunks for downloads. The connection stays up, so `StoreClient::ask` in crates/controller/src/stores/client.rs waits for
`MOST_PATIENCE`."""
import glob
import os
import subprocess
import threading
import time
from contextlib import suppress

from listings import job_row
from rig import BIN, SCRATCH, Cluster, cannot_tell, missed, until, verdict
from s3 import Proxy, S3Server
from store_cases import CONTROL, Link, about, allowing

DOWNLOADS, FILES = 8 if CONTROL else 40, 16


def has_a_file_open(process, folder):
    with suppress(OSError):
        return any(os.readlink(it).startswith(f"{folder}/") for it in glob.glob(f"/proc/{process.pid}/fd/*"))


server, answers = S3Server(), threading.Semaphore(0)
proxy, cluster = Proxy(server), Cluster(nodes=2, cpus=1)
links = [Link(cluster, node, slows_replies=True) for node in cluster.nodes]
with allowing(cluster, proxy.endpoint):
    # Under this cap nearly all of the file lies on the nodes' disks.
    large = cluster.detach("--memory=16MiB", "--with=head", "bash", "--", "-c", "head -c 24M /dev/urandom > large")
    cluster.call("wait", large, limit=120)[0] == 0 or cannot_tell("the large file was not written")
    # The store holds each file's first request back, so that the answers come while the downloads last.
    proxy.on_request = lambda head: answers.acquire() and None if "/out/part-" in head and "?uploads" in head else None
    job = cluster.detach("--output=s3://bucket/out/", "bash", "--", "-c", f"for i in {{1..{FILES}}}; do echo $i > part-$i; done")
    until(lambda: sum("/out/part-" in head and "?uploads" in head for head in proxy.requests) == FILES, 60) or missed("publishing did not begin")

    for link in links:
        link.bytes_per_s = 1e6
    began, fetches, env = time.time(), [], os.environ | {"TIDEWATER_CONFIG": str(cluster.config)}
    try:
        for nth in range(DOWNLOADS):
            folder = SCRATCH / f"user{nth}"
            fetches.append(subprocess.Popen([BIN, "fetch", large, "--output-dir", folder], env=env, stdout=subprocess.DEVNULL))
            until(lambda folder=folder: has_a_file_open(fetches[-1], folder), began + 180 - time.time()) or missed("a download did not begin")
            if nth >= DOWNLOADS - FILES:
                answers.release()
        answers.release(FILES)
    finally:
        for fetch in fetches:
            fetch.kill()
            fetch.wait()
    proxy.behave()
    for link in links:
        link.bytes_per_s = None

    # A call is reported after 10 s without an answer. Only a lost one stays so, with the links free and the store asked nothing.
    asked, quiet_since, deadline = 0, time.time(), time.time() + 120
    while not (found := about(cluster, job)).get("ended_at") and time.time() < min(quiet_since + 30, deadline):
        if asked != (asked := len(proxy.requests)) or not found:
            quiet_since = time.time()
        time.sleep(0.2)
    found, states = job_row(cluster, job), [node["state"] for node in cluster.listing("nodes")]
if states != ["up", "up"] or found["exit_status"] != 0 and "has not answered" not in (found["waiting"] or ""):
    missed(f"the nodes are {states}, and the job is {found}")
verdict(found["exit_status"] == 0, f"{len(list(server.bucket.glob('out/part-*')))} of {FILES} files are published, and the job says: {found['waiting']}")
