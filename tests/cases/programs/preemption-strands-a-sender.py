#!/usr/bin/env python3
"""In each of two ranks, one pthread computes, takes a mutex and sends. A second works under that mutex until the first has computed. A third receives. The job must finish, as it
does if no turn is long enough to be preempted. The receive must not hold up the sender, which only met the mutex locked because of a preemption."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

source = SCRATCH / "stranded.c"
source.write_text("""
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <tidewater.h>
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static long steps, total, theirs;
static _Atomic long is_computed, rounds;
static long compute(long count) {
    unsigned long word = 1;
    for (long step = 0; step < count; step++) word = (word ^ word >> 29) * 0xbf58476d1ce4e5b9;
    return word % 1000;
}
static void *send(void *unused) {
    long mine = compute(steps);
    is_computed = 1;
    pthread_mutex_lock(&mutex);
    total += mine;
    pthread_mutex_unlock(&mutex);
    tw_send(1 - tw_rank(), &mine, sizeof mine);
    return 0;
}
static void *add(void *unused) {
    pthread_mutex_lock(&mutex);
    while (!is_computed) rounds++;
    pthread_mutex_unlock(&mutex);
    return 0;
}
static void *receive(void *unused) {
    tw_recv_from(1 - tw_rank(), &theirs, sizeof theirs, 0);
    return 0;
}
int main(int argc, char **argv) {
    void *(*parts[])(void *) = {send, add, receive};
    pthread_t threads[3];
    steps = atol(argv[1]);
    for (int nth = 0; nth < 3; nth++) pthread_create(&threads[nth], 0, parts[nth], 0);
    for (int nth = 0; nth < 3; nth++) pthread_join(threads[nth], 0);
    printf("%ld\\n", total + theirs);
}""")
program = build(source)
with Cluster(nodes=2, cpus=1) as cluster:
    short = cluster.call("run", "-n", 2, program, "--", 1000)
    if short[0] != 0:
        cannot_tell(f"with short turns it gave {short}")
    status, out, err = cluster.call("run", "-n", 2, program, "--", 500_000_000, limit=30)
verdict(status == 0, f"status {status} (None is a hang), with {out!r} and {err!r}")
