#!/usr/bin/env python3
"""In each of two ranks a pthread computes until it is told to stop, while the main one exchanges 1,000 messages and then tells it. The job must finish.
If each receive that found nothing at once gave the other pthread a whole slice, it would take minutes."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

source = SCRATCH / "busy.c"
source.write_text("""
#include <pthread.h>
#include <stdio.h>
#include <tidewater.h>
static _Atomic long is_over, count;
static void *work(void *unused) {
    while (!is_over) count++;
    return 0;
}
int main(void) {
    pthread_t worker;
    pthread_create(&worker, 0, work, 0);
    for (long round = 1, theirs; round <= 1000; round++) {
        tw_send(1 - tw_rank(), &round, sizeof round);
        tw_recv_from(1 - tw_rank(), &theirs, sizeof theirs, 0);
        if (tw_rank() == 0) dprintf(1, "%ld\\n", theirs);
    }
    is_over = 1;
    return pthread_join(worker, 0);
}""")
with Cluster(nodes=2, cpus=1) as cluster:
    status, out, err = cluster.call("run", "-n", 2, build(source), limit=45)
verdict(status == 0, f"status {status} (None is a hang), after {len(out.split())} exchanges of 1000. {err.strip()}")
