#!/usr/bin/env python3
"""The machines lose power, and the two that hold a thread's checkpoint change disks with two others. The leader admits none of the four,
and the fifth node must not take their answers for lost copies. Once the disks are put right, the job must go on (P2).
With CONTROL=1 the four stay down until then."""
import os
import time

from rig import SCRATCH, Cluster, build, cannot_tell, missed, until, verdict

(SCRATCH / "saves.c").write_text(r"""
#include <unistd.h>
#include <tidewater.h>

char *heap;

int main(void) {
    heap = memset(malloc(8 << 20), 1, 8 << 20);
    tw_checkpoint();
    puts("saved"), fflush(stdout);
    for (;;) sleep(1), puts("tick"), fflush(stdout);
}
""")


def swap():
    for one, other in zip(mixed[:2], mixed[2:], strict=True):
        (cluster.folder / one).rename(cluster.folder / "between")
        (cluster.folder / other).rename(cluster.folder / one)
        (cluster.folder / "between").rename(cluster.folder / other)


with Cluster(nodes=5) as cluster:
    job = cluster.detach(build(SCRATCH / "saves.c"))
    until(lambda: "saved" in cluster.call("logs", job)[1], 60) or cannot_tell("the job took no checkpoint")
    cluster.kill(*cluster.nodes)
    holders = [name for name in cluster.nodes if (cluster.folder / name / "chains/heap").stat().st_size >= 8 << 20]
    len(holders) == 2 or missed(f"the checkpoint lies on {holders}")
    *mixed, fifth = holders + [name for name in cluster.nodes if name not in holders]
    swap()
    cluster.start(fifth)
    if not os.environ.get("CONTROL"):
        cluster.start(*mixed)
        until(lambda: all("is the folder of" in cluster.log(it) for it in mixed), 60) or missed("the nodes were not refused")
    until(lambda: any(it["ended_at"] or "threads wait for" in str(it["waiting"]) for it in cluster.listing("jobs")), 60) or missed("no restore was tried")
    time.sleep(3)  # A restore asks its holders four times a second.
    cluster.kill(*(name for name in mixed if name in cluster.running))
    swap()
    before = cluster.call("logs", job)[1].count("tick")
    cluster.start(*mixed)

    def has_gone_on():
        return cluster.call("logs", job)[1].count("tick") > before

    until(lambda: has_gone_on() or any(it["ended_at"] for it in cluster.listing("jobs")), 120)
    now = cluster.listing("jobs")[0]
    verdict(has_gone_on() and not now["ended_at"], f"with every disk back in its place, the job is {now['state']}, and its reason is {now['reason']}")
