#!/usr/bin/env python3
"""Every node gets SIGTERM at once, as a spot fleet may, and later they all do just after the controller has gone. No node has anywhere to drain to, but each should
checkpoint its threads before it exits, so that they repeat none of the work from before the signal. A job that recovers as a whole needs the controller for that."""
import time

from rig import SCRATCH, Cluster, build, cannot_tell, until, verdict

# A secret comes in no log. So it is on a disk only if a checkpoint was taken after it had been worked out.
(SCRATCH / "secret.c").write_text(r"""
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
char secret[64];
int main(int argc, char **argv) {
    puts("ready"), fflush(stdout);
    sleep(3);
    sprintf(secret, "secret-of-%s-%s", argv[1], getenv("TIDEWATER_RANK"));
    sleep(600);
    return !secret[0];
}""")
program = build(SCRATCH / "secret.c")
RANKS = 6


def count_copies(cluster, ways):
    disks = [b"".join(it.read_bytes() for it in (cluster.folder / node / "chains").rglob("*") if it.is_file()) for node in cluster.nodes]
    return [sum(f"secret-of-{way}-{rank}".encode() in disk for disk in disks) for way in ways for rank in range(RANKS)]


for ways, has_controller in (["thread", "job"], True), (["thread"], False):
    with Cluster(nodes=3) as cluster:
        for job in [cluster.detach("-n", RANKS, "--recovery", way, program, "--", way) for way in ways]:
            until(lambda job=job: cluster.call("logs", job)[1].count("ready") == RANKS, 60) or cannot_tell("a job did not start")
        time.sleep(5)
        any(count_copies(cluster, ways)) and cannot_tell("a checkpoint came by itself")
        has_controller or cluster.kill("head0")
        for node in cluster.nodes:
            cluster.running[node].terminate()
        until(lambda: all(cluster.running[node].poll() == 0 for node in cluster.nodes), 10) or verdict(False, "a node lingered")
        copies = count_copies(cluster, ways)
        min(copies) >= 2 or verdict(False, f"with{'' if has_controller else 'out'} a controller, the ranks' last states have {copies} copies")
verdict(True, "every thread was saved twice before its node left")
