#!/usr/bin/env python3
# Runs alone.
"""Two pthreads each compute until they are told to stop. A third sleeps forty times for 10 ms, and then tells them. The job should finish
within a minute, as it does with one of them."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

source = SCRATCH / "ticks.c"
source.write_text("""
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>
static _Atomic int is_over;
static void *work(void *unused) {
    unsigned long state = 1;
    while (!is_over) state = state * 6364136223846793005 + 1;
    return (void *)state;
}
int main(void) {
    pthread_t workers[2];
    for (int nth = 0; nth < 2; nth++) pthread_create(&workers[nth], 0, work, 0);
    for (int tick = 1; tick <= 40; tick++) {
        usleep(10000);
        dprintf(1, "%d\\n", tick);
    }
    is_over = 1;
    return pthread_join(workers[0], 0) || pthread_join(workers[1], 0);
}""")
with Cluster(nodes=2, cpus=1) as cluster:
    status, out, err = cluster.call("run", build(source), limit=55)
verdict(status == 0, f"status {status} (None is a hang), after {len(out.split())} ticks of 40. {err.strip()}")
