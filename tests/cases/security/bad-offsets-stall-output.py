#!/usr/bin/env python3
"""A tenant whose job has 600 MiB of output keeps asking for its log at an offset where no record starts. That must cost only the tenant itself,
and not hold up the output of another tenant on the same nodes.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *
import http.client, ssl, threading, tomllib

HERE = pathlib.Path(__file__).resolve().parent


def tenant(cluster, name, *quota):
    cluster.call("tenant", "add", name, *quota)
    config = SCRATCH / f"{name}.toml"
    config.write_text(cluster.call("tenant", "token", name, "--config")[1])
    return config


def ask_amiss():
    headers = {"Authorization": "Bearer " + tomllib.loads(mallory.read_text())["token"]}
    api = http.client.HTTPSConnection("127.0.0.1", cluster.port + 1, context=ssl._create_unverified_context())
    try:
        while time.time() < deadline:
            api.request("GET", f"/v1/jobs/{job}/log?offset=3", headers=headers)
            api.getresponse().read()
    except (OSError, http.client.HTTPException):
        pass


def seconds_to_say_hello():
    began = time.time()
    cluster.call("run", "-n", 2, program, "--", "say", "hello", config=other, limit=20)
    return time.time() - began


program = build(HERE / "ordinary.c")
with Cluster(nodes=2, cpus=1) as cluster:
    mallory = tenant(cluster, "mallory", "--max-threads", 2, "--max-memory", "16MiB", "--max-storage", "1GiB")
    other = tenant(cluster, "other")
    job = cluster.detach("-n", 2, program, "--", "print", 300_000, *["say", "more", "sleep", 1] * 200, config=mallory)
    if not until(lambda: any(it["storage_bytes"] > 600_000 << 10 for it in cluster.listing("tenant", "list")), 90):
        cannot_tell("the job is too slow here")
    before = min(seconds_to_say_hello() for _ in range(3))

    deadline = time.time() + 65
    for _ in range(60):
        threading.Thread(target=ask_amiss, daemon=True).start()
    time.sleep(3)
    during = min(seconds_to_say_hello() for _ in range(3))
    verdict(during < 2 + before, f"the other tenant's job took {before:.2f} s before, and at least {during:.2f} s during the requests")
