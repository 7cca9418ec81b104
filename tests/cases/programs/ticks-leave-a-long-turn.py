#!/usr/bin/env python3
"""Two pthreads compute while a third sleeps in short steps for ten seconds. Then it asks one to stop and joins it, and then the other. The job should end
soon, as it does after one long sleep. But each short turn has made the full turn longer, so a worker now keeps its turn for minutes."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

source = SCRATCH / "ticks.c"
source.write_text("""
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>
static _Atomic int is_over[2];
static void *work(void *nth) {
    unsigned long state = 1;
    while (!is_over[(long)nth])
        for (int step = 0; step < 1000000; step++) state = state * 6364136223846793005 + 1;
    return (void *)state;
}
int main(int argc, char **argv) {
    pthread_t workers[2];
    for (long nth = 0; nth < 2; nth++) pthread_create(&workers[nth], 0, work, (void *)nth);
    for (time_t end = time(0) + 10; time(0) < end;) usleep(atoi(argv[1]));
    for (int nth = 1; nth >= 0; nth--) {
        is_over[nth] = 1;
        pthread_join(workers[nth], 0);
        dprintf(1, "joined\\n");
    }
}""")
with Cluster(nodes=2, cpus=2) as cluster:
    program, began = build(source), time.time()
    status, out, err = cluster.call("run", program, "--", sys.argv[1] if sys.argv[1:] else 10_000, limit=55)
verdict(status == 0, f"status {status} (None is a hang) after {time.time() - began:.0f} s, with {out.count('joined')} of 2 joined. {err.strip()}")
