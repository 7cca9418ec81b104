#!/usr/bin/env python3
# Expected to fail.
"""An allocation fails with ENOMEM if its job would no longer fit in the cluster even alone.

The only job of an idle cluster grows by 1 MiB at a time. Just short of a node's capacity, its request is neither granted nor refused. It waits for ever
for room that no other job has, and is moved from one empty node to the next meanwhile. Small nodes show that, as do larger ones without userfaultfd.

`serve_from_quota` in node/src/memory/quota.rs refuses only what passes the capacity, but `has_room` also counts the overhead beyond the reserve,
which the thread's own worker brings to every node. CONTROL=1 gives the job a cap below that.
"""

import os

from rig import SCRATCH, Cluster, build, missed, until, verdict

(SCRATCH / "grows.c").write_text(r"""
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
char *volatile block;
int main(void) {
    for (int mib = 1; (block = malloc(1 << 20)); mib++) memset(block, 1, 1 << 20), dprintf(1, "%d\n", mib), usleep(30000);
}""")
program = build(SCRATCH / "grows.c")
cap = ["--memory", "50MiB"] if os.environ.get("CONTROL") else []
first_moves = {}


def has_ended():
    return any(it["state"] == "succeeded" for it in cluster.listing("jobs"))


def goes_round():
    """Whether it has been moved ten times, and has got nothing by that."""
    for thread in cluster.listing("threads", job):
        first = first_moves.setdefault(thread["memory_bytes"], thread["moves"])
        return thread["moves"] >= first + 10
    return False


with Cluster(nodes=3, memory="128MiB") as cluster:
    job = cluster.detach(*cap, program)
    until(lambda: has_ended() or goes_round(), 150) or missed(
        "the job neither ended nor was moved"
    )
    mib = cluster.call("logs", job)[1].split()[-1]
    verdict(
        has_ended(),
        f"it was refused memory at {mib} MiB"
        if has_ended()
        else f"alone in the cluster, it waits at {mib} MiB, and goes from node to node",
    )
