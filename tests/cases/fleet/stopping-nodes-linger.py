#!/usr/bin/env python3
"""A node whose drain cannot end, because its only neighbour is paused, must still stop: at a second signal, at its --drain-timeout, or when the controller is gone.
A whole cluster must stop at once. A node that has left is forgotten."""
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import Cluster, build, cannot_tell, until, verdict

program = build(Path(__file__).with_name("ring.c"))
cluster = Cluster(nodes=2)
cluster.commands["head0"] += ["--lease", "30s", "--forget-after", "2s"]


def states() -> dict[str, str]:
    return {it["name"]: it["state"] for it in cluster.listing("nodes")}


def prepare() -> None:
    cluster.start(*cluster.commands.keys() - cluster.running.keys())
    cluster.signal(signal.SIGCONT, "node1")
    until(lambda: [it["pid"] for it in cluster.listing("nodes")] == [cluster.running[it].pid for it in cluster.nodes], 90) or cannot_tell("no restart")
    cluster.call("move", job, "--to", "node0")[0] == 0 or cannot_tell("the job did not move")


def must_stop(names: list[str], within: float, when: str) -> None:
    until(lambda: all(cluster.running[name].poll() == 0 for name in names), within) or verdict(False, f"a node lingered {when}")
    cluster.kill(*names)


def give_futile_notice() -> None:
    prepare()
    cluster.signal(signal.SIGSTOP, "node1")
    cluster.running["node0"].terminate()
    time.sleep(1)
    cluster.running["node0"].poll() is None or verdict(False, "a node left at once, with its threads")


with cluster:
    job = cluster.detach("-n", 2, program, "--", 100000, 20)
    give_futile_notice()
    cluster.running["node0"].terminate()
    must_stop(["node0"], 3, "after a second signal")
    until(lambda: states() == {"node1": "up"}, 10) or verdict(False, f"a node that had left was not forgotten: {states()}")

    cluster.commands["node0"] += ["--drain-timeout", "3s"]
    give_futile_notice()
    must_stop(["node0"], 5, "past its timeout")
    del cluster.commands["node0"][-2:]

    prepare()
    for node in cluster.nodes:
        cluster.running[node].terminate()
    must_stop(cluster.nodes, 3, "when all were stopped")

    give_futile_notice()
    cluster.kill("head0")
    must_stop(["node0"], 6, "with no controller")
    verdict(True, "the node stopped in time in each way")
