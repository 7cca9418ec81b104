"""A campaign's options, its cluster and stores, and the record of every request and reply."""
import argparse
import json
import re
import threading
import time
from array import array
from pathlib import Path

from campaign_check import ALL, judge
from rig import SCRATCH, WITHOUT_USERFAULTFD, Cluster
from s3 import Proxy, S3Server

FAULTS = "kill,kill,pause,cut,cut,term,worker,head,head,drain,wipe,old,forget,blackout,store,quota,rack,reset,lossy,slow,stall,etcd,refit,spot,retire,flood"
UNREACHABLE = "no controller|bring that back|not ready"
parser = argparse.ArgumentParser(description="Runs a campaign of requests and faults.")
for name, default in {"out": str(SCRATCH / "record"), "seed": 1, "seconds": 100, "heads": 3, "nodes": 4, "clients": 6, "racers": 2, "memory": "700MiB", "cells": 0, "faults": FAULTS, "gap": 4.0,
                          "kinds": "plain,plain,mpi,spawn,script", "heap": 8000, "cancel": 0.25, "tight": 0, "large": 0.4, "pace": 2.0, "steps": 4, "lease": "3s", "methods": "auto", "link": "10Gbit"}.items():
    parser.add_argument("--" + name, default=default, type=type(default))
options = parser.parse_args()
out = Path(options.out)
out.mkdir(parents=True)
record, lock = (out / "record.jsonl").open("w"), threading.Lock()
stopping, healed_at, calm_until = threading.Event(), [float("inf")], [0]


def note(**entry):
    entry["at"] = time.time()
    with lock:
        print(json.dumps(entry), file=record, flush=True)
    for promise, why in list(judge(json.loads(json.dumps(entry))))[:6]:
        print(time.strftime("%T"), "OBJECTION", promise, entry.get("id", ""), why[:700], entry.get("words", ""), entry.get("asked", ""), flush=True)


def call(*words, **more):
    start = time.time()
    status, said, err = reply = cluster.call(*words, **more)
    note(**{"is": "call"}, words=list(map(str, words)), began=start, status=status, out=said[:200], err=err[-600:])
    return reply


def is_over():
    return time.time() > healed_at[0] + 130


def insist(*words, **more):
    """Repeats a request for as long as the cluster cannot be reached."""
    while True:
        status, _, err = reply = call(*words, **more)
        if is_over() or not (status is None or status == 125 and re.search(UNREACHABLE, err)):
            return reply
        time.sleep(1)


def expect(promise, *words, **more):
    """A request that must return. If it is late, faults stop and it gets as long again."""
    if (status := call(*words, limit=20, **more)[0]) is None:
        calm_until[0] = time.time() + 45
        if (status := call(*words, limit=45, **more)[0]) is None:
            seen = [call(*it)[1] for it in (["jobs", words[1]], ["threads", words[1], "--json"], ["nodes"])]
            note(**{"is": "note"}, id=words[1], promise=promise, why=f"{words} did not return", seen=seen)
        calm_until[0] = 0
    return status


def listing(*words, **more):
    status, said, _ = insist(*words, "--json", limit=20, **more)
    return json.loads(said) if status == 0 else []


s3, shared = S3Server(), SCRATCH / "shared"
proxy = Proxy(s3)
shared.mkdir()
table = array("Q", (i * 0x9e3779b97f4a7c15 + 1 & ALL for i in range(3 << 20))).tobytes()
s3.stop(), (s3.bucket / "table").write_bytes(table), s3.start()
(shared / "table").write_bytes(table), (SCRATCH / "local").mkdir(), (SCRATCH / "local/table").write_bytes(table[:4 << 20])

cluster = Cluster(nodes=options.nodes, heads=options.heads, cpus=1, memory=options.memory)
heads, members = [f"head{i}" for i in range(options.heads)], list(cluster.commands)
machines = {name: [name] for name in cluster.nodes} | {name: [it for it in members if it[4:] == name[4:] and it[:4] != "node"] for name in heads}
marks = {name: 1 + i for i, name in enumerate(machines)}
ports = {name: [cluster.port + 50 + i] for i, name in enumerate(cluster.nodes)} | {name: [cluster.port + 10 * i + j for j in (0, 2, 3, 4)] for i, name in enumerate(heads)}
for machine, names in machines.items():
    for name in names:
        cluster.wrappers[name] = ["setpriv", "--clear-groups", f"--regid={7000 + marks[machine]}"] + WITHOUT_USERFAULTFD * (name == "node3")
for i, name in enumerate(cluster.nodes):
    cluster.commands[name] += ["--rack", "ab"[i % 2], "--drain-timeout", "25s", "--link", options.link, "--move-method", (options.methods.split(",") * 99)[i]]
    # Most have room for a rank with --cpus.
    cluster.commands[name][cluster.commands[name].index("--cpus") + 1] = 1 if i == 2 else 2
for name in heads:
    cluster.commands[name] += ["--cell-nodes", options.cells] * bool(options.cells) + ["--lease", options.lease, "--forget-after", "3s"]
configs = {name: SCRATCH / f"{name}.toml" for name in ("marrow", "quill", "burst")}
