#!/usr/bin/env python3
"""Two ranks exchange messages beside a timer, which is by turns near and far. Moves and kills must not change their sum."""
from stock_rig import SCRATCH, build, disturb, mixed_cluster, verdict

(SCRATCH / "ticking.c").write_text("""
#include <signal.h>
#include <stdio.h>
#include <tidewater.h>
#include <unistd.h>
static void tick(int signal) {}
int main(void) {
    long sum = 0;
    signal(SIGALRM, tick);
    for (long round = 0, theirs; round < 4000; round++, sum += theirs) {
        if (round % 100 == 0) round % 200 ? alarm(1000) : ualarm(1500, 1500);
        if (tw_rank()) usleep(2000);
        tw_send(1 - tw_rank(), &round, sizeof round);
        if (tw_recv_from(1 - tw_rank(), &theirs, sizeof theirs, 0) < 0) return 1;
    }
    if (!tw_rank()) printf("%ld\\n", sum);
}""")
with mixed_cluster(cpus=0.5) as cluster:
    job = cluster.detach("-n", 2, "--checkpoint-every", "1s", build(SCRATCH / "ticking.c"))
    faults = disturb(cluster, job)
    status, _, why = cluster.call("wait", job, limit=120)
    out = cluster.call("logs", job)[1]
verdict(bool(faults) and (status, out) == (0, "7998000\n"), f"status {status} and {out!r} after {faults or 'no kill'}. {why}")
