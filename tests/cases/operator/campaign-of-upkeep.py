#!/usr/bin/env python3
"""A campaign of what operators do, under jobs that write large files and arrays that publish. Nodes get SIGTERM, are drained and
emptied, and are lost by the rack with their disks, each time with a head killed at some point. Every job must succeed, with all its files right.

SEED and ROUNDS choose other campaigns."""
# Writes gigabytes.
import os
import random
import threading
import time

from operator_rig import big_result, fetch_fault, stop, wait_until_up
from rig import SCRATCH, Cluster, verdict

MIB, TASKS, SHARED = 40, 4, SCRATCH / "shared"
dice = random.Random(os.environ.get("SEED", "1"))


def must(*words):
    status, out, err = cluster.call(*words, limit=180)
    if status != 0:
        verdict(False, f"{words} gave {status}: {out + err!r}")


def bring_back(*nodes):
    cluster.start(*nodes)
    wait_until_up(cluster, *nodes)
    for node in nodes:
        must("undrain", node)


def stop_some():
    nodes = dice.sample(cluster.nodes, dice.choice([1, 2, 3, 6]))
    stop(cluster, *nodes)
    bring_back(*nodes)


def drain_and_empty_two():
    nodes = dice.sample(cluster.nodes, 2)
    for node in nodes:
        must("drain", node)
    lose(*nodes)


def lose_a_rack():
    must("health", "--rack", "--wait")
    lose(*cluster.nodes[dice.randrange(3)::3])


def lose(*nodes):
    cluster.kill(*nodes)
    for node in nodes:
        cluster.wipe(node)
    bring_back(*nodes)


def restart_head(nth):
    cluster.kill(f"head{nth}", f"etcd{nth}")
    cluster.start(f"head{nth}", f"etcd{nth}")


SHARED.mkdir()
writer, cluster, writers, arrays = big_result(), Cluster(nodes=6, heads=3), [], {}
for nth, node in enumerate(cluster.nodes):
    cluster.commands[node] += ["--rack", f"rack{nth % 3}"]
faults = [stop_some, drain_and_empty_two, lose_a_rack] * int(os.environ.get("ROUNDS", "2"))
dice.shuffle(faults)
with cluster:
    must("tenant", "set", "default", "--stores", SHARED.as_uri())
    for nth, fault in enumerate(faults):
        must("health", "--wait")
        folder = SHARED / f"round-{nth}"
        writers.append(cluster.detach(writer, "--", MIB, dice.randrange(6)))
        script = 'sleep $TIDEWATER_INDEX; seq $TIDEWATER_INDEX 99999 > part-$TIDEWATER_INDEX'
        arrays[folder] = cluster.detach(f"--array=1-{TASKS}", f"--output={folder.as_uri()}", "--with=seq", "--with=sleep", "bash", "--", "-c", script)
        blow = threading.Timer(dice.uniform(0, 5), restart_head, [dice.randrange(3)])
        blow.start()
        try:
            time.sleep(dice.uniform(0, 4))
            print(time.strftime("%T"), fault.__name__, flush=True)
            fault()
        finally:
            blow.join()
    for job in writers:
        must("wait", job)
        if fault := fetch_fault(cluster, job, MIB):
            verdict(False, f"job {job}: {fault}")
    right = {f"part-{task}": "".join(f"{n}\n" for n in range(task, 100_000)) for task in range(1, TASKS + 1)}
    for folder, job in arrays.items():
        must("wait", job)
        if {path.name: path.read_text() for path in folder.glob("part*")} != right:
            verdict(False, f"array {job} succeeded, and published {sorted(os.listdir(folder))}")
verdict(True, f"all files were right after {len(faults)} rounds")
