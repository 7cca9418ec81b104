#!/usr/bin/env python3
"""One pthread sleeps for a second and sets a flag. Another works, and writes a file after each step, until that flag is set. The job must end."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

(SCRATCH / "search.c").write_text("""
#include <fcntl.h>
#include <pthread.h>
#include <unistd.h>

static _Atomic int is_over;
static void *timer(void *_) { sleep(1); is_over = 1; return NULL; }

int main(void) {
    pthread_t thread;
    pthread_create(&thread, NULL, timer, NULL);
    int file = creat("best", 0644);
    for (long step = 0; !is_over; step++) {
        for (volatile int i = 0; i < 100000; i++) {}
        if (pwrite(file, &step, sizeof step, 0) < 0) return 1;
    }
}
""")
program = build(SCRATCH / "search.c")
with Cluster(nodes=2) as cluster:
    status, _, err = cluster.call("run", program, limit=15)
verdict(status == 0, "the job still runs after 15 s" if status is None else f"status {status} {err.strip()}")
