#!/usr/bin/env python3
"""A pthread counts until another, which has slept for a moment, tells it to stop. The job must finish,
although the loop makes no call and never comes back to the same state."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

source = SCRATCH / "counts.c"
source.write_text("""
#include <pthread.h>
#include <unistd.h>
static _Atomic long rounds, must_stop;
static void *count(void *unused) { while (!must_stop) rounds++; return 0; }
int main(void) {
    pthread_t counter;
    pthread_create(&counter, 0, count, 0);
    while (!rounds) usleep(1000);
    must_stop = 1;
    return pthread_join(counter, 0);
}""")
with Cluster(nodes=2) as cluster:
    status = cluster.call("run", build(source), limit=10)[0]
    verdict(status == 0, "it hung" if status is None else f"status {status}")
