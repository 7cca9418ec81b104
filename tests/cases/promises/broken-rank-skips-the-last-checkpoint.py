#!/usr/bin/env python3
"""A job recovers as a whole, and rank 0 has written a file. After a crash rank 1's replay strays, which fails the job.
Rank 0's node then restarts during the delivery. The file must be delivered."""
from pathlib import Path

from held_disks import HOLD, start, with_held_disks
from rig import SCRATCH, build, cannot_tell, skip, until, verdict

"rdrand" in Path("/proc/cpuinfo").read_text() or skip("it needs rdrand")
STRAY = r"""#include <tidewater.h>
int main(void) {
    if (tw_rank()) {
        unsigned long chance;
        for (volatile long i = 0; i < 2000000000; i++) {}
        __asm__ volatile("rdrand %0" : "=r"(chance) :: "cc");
        printf("chance %016lx\n", chance), fflush(stdout), pause();
    }"""
(SCRATCH / "stray.c").write_text(Path(__file__).with_name("large-result.c").read_text().replace("int main(void) {", STRAY))
with with_held_disks() as cluster:
    job, _, _ = start(cluster, build(SCRATCH / "stray.c"), "never", "-n", 2, "--recovery", "job")
    until(lambda: "chance" in cluster.call("logs", job)[1], 120) or cannot_tell("rank 1 did not print")
    HOLD["head0"].touch()
    cluster.kill(*cluster.nodes)
    cluster.start(*cluster.nodes)
    until(lambda: "yet to deliver" in cluster.call("jobs")[1], 120) or cannot_tell(f"no delivery began: {cluster.call('jobs')[1]}")
    cluster.kill(*cluster.nodes)
    HOLD["head0"].unlink()
    cluster.start(*cluster.nodes)
    cluster.call("wait", job)
    status, _, err = cluster.call("fetch", job)
verdict(status == 0, f"fetch had status {status}. {err.strip()}")
