#!/usr/bin/env python3
"""The nodes' disks refuse checkpoints. A rank prints 30 MB between its messages, which is more than its log holds, and reads the clock. It must still finish."""
from held_disks import HOLD, with_held_disks
from rig import SCRATCH, build, verdict

(SCRATCH / "talk.c").write_text(r"""
#include <stdio.h>
#include <tidewater.h>
#include <time.h>
int main(void) {
    for (long i = 0, got; i < 300; i++)
        if (tw_rank()) tw_recv_from(0, &got, 8, 0), tw_send(0, &i, 8);
        else printf("%099999ld\n", time(0)), fflush(stdout), tw_send(1, &i, 8), tw_recv_from(1, &got, 8, 0);
}""")
with with_held_disks() as cluster:
    for node in cluster.nodes:
        HOLD[node].touch()
    status, out, _ = cluster.call("run", "-n", 2, "--recovery", "thread", "--checkpoint-every", "never", build(SCRATCH / "talk.c"), limit=120)
verdict((status, len(out)) == (0, 30_000_000), f"the status is {status} (None is a hang) after {len(out)} bytes")
