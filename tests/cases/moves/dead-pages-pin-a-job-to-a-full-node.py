#!/usr/bin/env python3
# Needs root.
"""A job's input is too large for the disk of the node that it is given to. Another job there keeps rewriting a few pages and taking checkpoints,
so there are dead pages to free after every failed copy. The node must still give the job back, and it must succeed on a node with room.
With CONTROL=1 the other job rests."""
import os

from rig import SCRATCH, build, cannot_tell, until, verdict
from tight_disks import TightCluster

DISK_MIB, INPUT_MIB, MOST_TRIES = 60, 64, 20

(SCRATCH / "steps.c").write_text(r"""
#include <unistd.h>
#include <tidewater.h>

char *heap;

int main(int argc, char **argv) {
    heap = memset(malloc(8 << 20), 1, 8 << 20);
    tw_checkpoint();
    puts("saved"), fflush(stdout);
    if (atoi(argv[1])) sleep(3600);
    for (;;) heap[random() % (8 << 20)]++, tw_checkpoint(), usleep(500000);
}
""")
(SCRATCH / "input").write_bytes(os.urandom(INPUT_MIB << 20))
cluster = TightCluster(DISK_MIB, nodes=3, cpus=1)
del cluster.wrappers["node2"]
with cluster:
    cluster.call("drain", "node2")[0] == 0 or cannot_tell("the node with the large disk was not drained")
    other = cluster.detach("-n", 2, "--recovery", "job", build(SCRATCH / "steps.c"), "--", int(bool(os.environ.get("CONTROL"))))
    until(lambda: cluster.call("logs", other)[1].count("saved") == 2, 60) or cannot_tell("the first job took no checkpoint")
    reader = cluster.detach("--input", "input", "cksum", "--", "input")

    def listed():
        return next((it for it in cluster.listing("jobs") if it["id"] == reader), {})

    def count(words):
        return sum(cluster.log(node).count(words) for node in cluster.nodes)

    until(lambda: count("and will try again"), 60) or cannot_tell("the input was not refused")
    cluster.call("undrain", "node2")

    def is_pinned():
        return count("and will try again") >= MOST_TRIES and not count("gives back the threads")

    until(lambda: listed().get("ended_at") or is_pinned(), 240) or cannot_tell(f"the job is {listed()}")
    now = listed()
    verdict(now["state"] == "succeeded", f"after {count('and will try again')} failed copies the job has been given back {count('gives back the threads')} times. "
                                         f"It is {now['state']}, and its reason for waiting is {now['waiting']}")
