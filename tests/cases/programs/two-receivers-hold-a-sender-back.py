#!/usr/bin/env python3
"""Two pthreads each wait in a receive, for a message that comes after 40 MiB of other mail. The job fits its quota, and must finish,
whether or not its thread has been preempted."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

source = SCRATCH / "receivers.c"
source.write_text("""
#include <pthread.h>
#include <stdlib.h>
#include <tidewater.h>
#include <unistd.h>
enum { MESSAGES = 40, BULK_PORT = 30 };
static char message[1 << 20];
static void *compute(void *steps) {
    for (uint64_t i = 0, x = 1; i < (uint64_t)steps; i++, x = x * x + 1) __asm__ volatile("" : "+r"(x));
    return NULL;
}
static void *receive(void *port) {
    if (tw_port_recv((uint64_t)port, 1, TW_FOREVER, message, 1, NULL)) exit(3);
    return NULL;
}
int main(int argc, char **argv) {
    if (tw_rank() == 1) {
        tw_recv_from(0, message, 1, NULL);
        for (int nth = 0; nth < MESSAGES; nth++) tw_port_send(BULK_PORT, 0, message, sizeof message);
        return tw_port_send(20, 0, message, 1) || tw_port_send(21, 0, message, 1);
    }
    pthread_t first, second;
    pthread_create(&first, NULL, compute, (void *)atol(argv[1]));
    usleep(1000);
    pthread_join(first, NULL);
    tw_send(1, message, 1);
    pthread_create(&first, NULL, receive, (void *)20);
    pthread_create(&second, NULL, receive, (void *)21);
    pthread_join(first, NULL), pthread_join(second, NULL);
    for (int nth = 0; nth < MESSAGES; nth++)
        if (tw_port_recv(BULK_PORT, 1, TW_FOREVER, message, sizeof message, NULL)) return 3;
}""")
program = build(source, "-pthread")
with Cluster(nodes=2, cpus=1) as cluster:
    cluster.call("tenant", "add", "small", "--max-memory", "160MiB")
    def run(steps):
        began = time.time()
        status, _, err = cluster.call("run", "--tenant", "small", "-n", 2, program, "--", steps, limit=int(os.environ.get("LIMIT", 50)))
        return status, f"status {status} (None is a hang) after {time.time() - began:.0f} s. {err.strip()}"
    status, without = run(1)
    if status != 0:
        cannot_tell(f"with no preemption: {without}")
    status, after = run(1_000_000_000)
verdict(status == 0, f"with no preemption: {without} After one: {after}")
