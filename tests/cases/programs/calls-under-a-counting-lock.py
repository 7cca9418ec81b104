#!/usr/bin/env python3
"""Three pthreads each make 200,000 calls under a spin lock that counts its tries. A turn that is cut short leaves the lock held.
The job must finish, so the others must give way, and not just once for every 256 calls."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

source = SCRATCH / "counting.c"
source.write_text("""
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <unistd.h>
static atomic_flag lock = ATOMIC_FLAG_INIT;
static _Atomic long tries;
static long calls;
static void *work(void *unused) {
    for (int step = 0; step < 200000; step++) {
        while (atomic_flag_test_and_set(&lock)) tries++;
        calls += getppid() > 0;
        atomic_flag_clear(&lock);
    }
    return 0;
}
int main(void) {
    pthread_t threads[3];
    for (int nth = 0; nth < 3; nth++) pthread_create(&threads[nth], 0, work, 0);
    for (int nth = 0; nth < 3; nth++) pthread_join(threads[nth], 0);
    printf("%ld\\n", calls);
}""")
with Cluster(nodes=2, cpus=1) as cluster:
    status, out, err = cluster.call("run", build(source), limit=120)
verdict((status, out) == (0, "600000\n"), f"status {status} (None is a hang), with {out!r} and {err!r}")
