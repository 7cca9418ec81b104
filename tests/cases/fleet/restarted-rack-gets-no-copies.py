#!/usr/bin/env python3
"""Rack b crashes and is back at once. All nodes are up, and `health --wait --rack` returns 0. A job that then starts must have
its copies in both racks, so that it outlives rack a. CONTROL=1 leaves out the crash of rack b."""
import os

from rig import SCRATCH, Cluster, build, cannot_tell, until, verdict

(SCRATCH / "saver.c").write_text("""#include <stdio.h>
#include <tidewater.h>
#include <unistd.h>
int main(int count, char **words) {
    tw_checkpoint(), puts("saved"), fflush(stdout);
    while (count > 1) tw_checkpoint(), usleep(20000);
    sleep(4), puts("done");
}""")
saver = build(SCRATCH / "saver.c")
cluster = Cluster(nodes=4, heads=3, cpus=1)
a, b = cluster.nodes[:2], cluster.nodes[2:]
for node in cluster.nodes:
    cluster.commands[node] += ["--rack", "a" if node in a else "b"]
with cluster:
    def start(*words):
        job = cluster.detach("-n", 4, "--recovery", "thread", saver, *words)
        until(lambda: cluster.call("logs", job)[1].count("saved") == 4, 90) or cannot_tell("the job took no checkpoint")
        return job
    earlier = start("--", "for ever")
    if not os.environ.get("CONTROL"):
        cluster.kill(*b)
        until(lambda: all("cannot write checkpoints" in cluster.log(node) for node in a), 10)
        cluster.start(*b)
    until(lambda: sum(it["state"] == "up" and it["pid"] == cluster.running[it["name"]].pid for it in cluster.listing("nodes")) == 4, 90)
    cluster.call("cancel", earlier)
    status, said, _ = cluster.call("health", "--wait", "--rack")
    if status != 0:
        cannot_tell(f"health says {said}")
    job = start()
    holders = [it["holders"] for it in cluster.listing("threads", job)]
    cluster.kill(*a), list(map(cluster.wipe, a)), cluster.start(*a)
    status, _, why = cluster.call("wait", job)
    verdict(status == 0, f"with both racks up and healthy, the checkpoints went to {holders}; after the loss of rack a the job gave {status} {why.splitlines()[-1:]}")
