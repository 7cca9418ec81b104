#!/usr/bin/env python3
"""One connection stalls just as `undrain` sends its request. The command repeats it on another, and succeeds.

The operator then drains the node, and `drain` returns. The stalled connection recovers, and its old request arrives.
Any request may be repeated, and a drained node stays empty until `undrain`. Here the copy of a command that had
returned before the drain began puts threads back on the node. CONTROL=1 loses the stalled bytes instead.
"""
import itertools
import os
import threading
import time

from rig import SCRATCH, Cluster, build, cannot_tell, until, verdict
from tcp_link import linked

recovers, stalled, serials = threading.Event(), threading.Event(), itertools.count()


def new_connection():
    is_first, sent = next(serials) == 0, {True: 0, False: 0}

    def carry(is_request, data):
        if not is_request or sent[False] > 500:  # The client's bytes count once the server's certificate has passed.
            sent[is_request] += len(data)
        if is_first and is_request and not data:
            time.sleep(0.05)  # The hangup comes a round trip after the request.
        if is_first and is_request and sent[True] > 200:  # The handshake's last message is shorter.
            stalled.set()
            recovers.wait()
            return not os.environ.get("CONTROL")
        return True
    return carry


def node():
    found = next(it for it in cluster.listing("nodes") if it["name"] == "node2")
    return found["state"], found["threads"]


source = SCRATCH / "busy.c"
source.write_text("int main(void) { for (volatile long i = 0;; i++); }")
program = build(source)
with Cluster(cpus=0.2) as cluster:
    cluster.detach("-n", 6, program)
    cluster.call("drain", "node2")
    undrained = cluster.call("undrain", "node2", config=linked(cluster, new_connection, piece=100))
    drained = cluster.call("drain", "node2")
    if undrained[0] or drained[0] or not stalled.is_set() or not until(lambda: node()[1] == 0, 5):
        cannot_tell(f"{undrained}, {drained}, {node()}")
    before = node()
    recovers.set()
    until(lambda: node()[1], 15)
    verdict(node() == before, f"node2's state and threads were {before} when `drain` returned, and are now {node()}")
