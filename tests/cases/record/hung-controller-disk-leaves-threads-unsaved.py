#!/usr/bin/env python3
# Expected to fail.
"""When a whole cluster is stopped, its nodes checkpoint their threads before they exit (OPERATIONS.md, "Stopping a node").

The only controller's disk hangs, a move is asked for, and then all nodes get SIGTERM. The ranks that were ordered to move get no checkpoint.
The moves of a drain do the same, if one node gets its signal before the others. With CONTROL=1 the disk does not hang.

Cause: `go_on_without_leader` in crates/node/src/control/last_save.rs calls off no move while the leader renews leases, which needs no disk.
The intent is never recorded, and a thread that is leaving is not saved. Only a call that times out, after 15 s, can end that."""

import time

from rig import SCRATCH, Cluster, build, cannot_tell, until, verdict
from stalled_syncs import may_stall, stalled

RANKS = 6
# The secret is in no log, so it is on a disk only if a checkpoint was taken after it had been worked out.
(SCRATCH / "secret.c").write_text(r"""
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
char secret[64];
int main(void) {
    sleep(3);
    sprintf(secret, "secret-of-%s", getenv("TIDEWATER_RANK"));
    puts("ready"), fflush(stdout);
    sleep(600);
    return !secret[0];
}""")
program = build(SCRATCH / "secret.c")
cluster = may_stall(Cluster(nodes=3))
for node in cluster.nodes:
    cluster.commands[node] += ["--drain-timeout", "10s"]


def count_copies():
    disks = [
        b"".join(
            it.read_bytes()
            for it in (cluster.folder / node / "chains").rglob("*")
            if it.is_file()
        )
        for node in cluster.nodes
    ]
    return [
        sum(b"secret-of-%d" % rank in disk for disk in disks) for rank in range(RANKS)
    ]


with cluster:
    job = cluster.detach(
        "-n", RANKS, "--recovery=thread", "--checkpoint-every=never", program
    )
    if not until(lambda: cluster.call("logs", job)[1].count("ready") == RANKS, 90):
        cannot_tell("the job did not start")
    with stalled("head0"):
        # No listing is answered now, so nothing shows when the order has reached the nodes.
        cluster.call("move", job, "--to", "node1", limit=5)
        time.sleep(1)
        for node in cluster.nodes:
            cluster.running[node].terminate()
        for node in cluster.nodes:
            cluster.running[node].wait()
    copies = count_copies()
    verdict(min(copies) >= 2, f"the ranks' last states have {copies} copies")
