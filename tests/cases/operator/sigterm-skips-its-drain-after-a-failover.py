#!/usr/bin/env python3
"""In a cluster with cells (over 128 nodes, or `--cell-nodes 1` here) the leading head freezes for some seconds, and is restarted. Later, with all three heads
well, the operator stops nodes one at a time with SIGTERM, and runs `health --wait` before each.

Each node should drain itself, and no thread should restart. But a node whose last direct call to a controller failed, and which has been served
by a lease proxy ever since, takes all that time for silence. It exits at once, saying "no controller answers", and its threads go back to their checkpoints.
With CONTROL=1 the head is restarted without freezing first.
"""
import signal
import time
from pathlib import Path

from operator_rig import CONTROL, stop, wait_for_line, wait_until_up
from rig import Cluster, build, cannot_tell, verdict

NODES = 10
program = build(Path(__file__).with_name("ticker.c"))
cluster = Cluster(nodes=NODES, heads=3, cpus=0.25, memory="256MiB")
for index in range(3):
    cluster.commands[f"head{index}"] += ["--cell-nodes", 1]


def leader():
    return max((line, index) for index in range(3) for line in cluster.log(f"head{index}").splitlines() if "leading in term" in line)[1]


def restores(but):
    return sum(node["counters"]["threads_restored"] for node in cluster.listing("nodes") if node["name"] != but)


def settle():
    cluster.call("health", "--wait")[0] == 0 or cannot_tell("the cluster did not become healthy")


with cluster:
    job = cluster.detach("-n", NODES, "--recovery", "thread", program)
    wait_for_line(cluster, job, "tick 6")
    for attempt in range(1 if CONTROL else 4):
        for rank, name in enumerate(cluster.nodes):
            cluster.call("move", job, "--rank", rank, "--to", name)
        settle()
        head = f"head{leader()}", f"etcd{leader()}"
        if not CONTROL:
            cluster.signal(signal.SIGSTOP, *head)
            time.sleep(5)
        cluster.kill(*head)
        cluster.start(*head)
        settle()
        time.sleep(3)
        for name in cluster.nodes:
            before = restores(but=name)
            stop(cluster, name)
            why = [line for line in cluster.log(name).splitlines() if "is stopping" in line][-1].split(": ", 1)[1]
            print(attempt, name, why)
            cluster.start(name)
            wait_until_up(cluster, name)
            settle()
            if (restored := restores(but=name) - before) > 0:
                verdict(False, f"with every head well, {name} logged `{why}`, and {restored} threads went back to their checkpoints")
    verdict(True, "every node drained itself")
