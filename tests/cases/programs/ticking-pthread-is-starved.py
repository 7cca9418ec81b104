#!/usr/bin/env python3
# Runs alone.
"""A pthread computes until it is told to stop. Another sleeps sixty times for 10 ms, and then tells it. The job must finish within a minute.
So the turns of the one that computes must not keep growing."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

source = SCRATCH / "ticks.c"
source.write_text("""
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>
static _Atomic long is_over, count;
static void *work(void *unused) {
    while (!is_over) count++;
    return 0;
}
int main(void) {
    pthread_t worker;
    pthread_create(&worker, 0, work, 0);
    for (int tick = 1; tick <= 60; tick++) {
        usleep(10000);
        dprintf(1, "%d\\n", tick);
    }
    is_over = 1;
    return pthread_join(worker, 0);
}""")
with Cluster(nodes=2, cpus=1) as cluster:
    status, out, err = cluster.call("run", build(source), limit=55)
verdict(status == 0, f"status {status} (None is a hang), after {len(out.split())} ticks of 60. {err.strip()}")
