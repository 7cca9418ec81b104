#!/usr/bin/env python3
"""In each of two ranks, one pthread makes many calls, takes a mutex and sends. A second makes calls under that mutex until the first is done. A third receives.
The job must finish. The receive must not hold up the sender, which only met the mutex locked because a turn was cut short."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

source = SCRATCH / "stranded.c"
source.write_text("""
#include <pthread.h>
#include <stdio.h>
#include <tidewater.h>
#include <unistd.h>
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static long total, theirs;
static _Atomic long is_done;
static void *send(void *unused) {
    long mine = 0;
    for (int call = 0; call < 300; call++) mine += getppid() > 0;
    is_done = 1;
    pthread_mutex_lock(&mutex);
    total += mine;
    pthread_mutex_unlock(&mutex);
    tw_send(1 - tw_rank(), &mine, sizeof mine);
    return 0;
}
static void *add(void *unused) {
    pthread_mutex_lock(&mutex);
    while (!is_done) getppid();
    pthread_mutex_unlock(&mutex);
    return 0;
}
static void *receive(void *unused) {
    tw_recv_from(1 - tw_rank(), &theirs, sizeof theirs, 0);
    return 0;
}
int main(void) {
    void *(*parts[])(void *) = {send, add, receive};
    pthread_t threads[3];
    for (int nth = 0; nth < 3; nth++) pthread_create(&threads[nth], 0, parts[nth], 0);
    for (int nth = 0; nth < 3; nth++) pthread_join(threads[nth], 0);
    printf("%ld\\n", total + theirs);
}""")
with Cluster(nodes=2, cpus=1) as cluster:
    status, out, err = cluster.call("run", "-n", 2, build(source), limit=30)
verdict((status, out) == (0, "600\n600\n"), f"status {status} (None is a hang), with {out!r} and {err!r}")
