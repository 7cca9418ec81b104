#!/usr/bin/env python3
"""A program has 50 MiB of constants, which each worker keeps on nodes that are denied userfaultfd. A tenant with a quota of 64 MiB starts four
jobs of it at once. Only one may run on each node, and the others must run once there is room. A crash must still name its function."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

source = SCRATCH / "constants.c"
source.write_text("""
#include <stdio.h>
#include <unistd.h>
const char table[50 << 20] = {1, [(50 << 20) - 1] = 2};
const char *volatile at = table;
char padding[1 << 18] = {1};
__attribute__((noinline)) void stumble(void) { *(volatile int *)8 = 1; }
int main(int argc, char **argv) {
    if (argc > 1) stumble();
    dprintf(1, "%d\\n", at[0] + at[sizeof table - 1]);
    sleep(600);
}""")
program = build(source, "-g")
cluster = Cluster(nodes=2, cpus=2)
cluster.wrappers = dict.fromkeys(cluster.nodes, WITHOUT_USERFAULTFD)
with cluster:
    status, _, err = cluster.call("run", program, "--", "crash", limit=60)
    if status != 139 or "stumble" not in err:
        verdict(False, f"the crash gave status {status}: {err.strip()}")
    cluster.call("tenant", "add", "small", "--max-memory", "64MiB")
    jobs = [cluster.detach("--tenant", "small", program) for _ in range(4)]
    running = lambda: [job for job in jobs if cluster.call("logs", job)[1] == "3\n"]
    until(lambda: len(running()) >= 2, 60)
    until(lambda: len(running()) > 2, 4)
    first = running()
    if len(first) != 2:
        verdict(False, f"{len(first)} jobs ran at once on two nodes")
    for job in first:
        cluster.call("cancel", job)
        jobs.remove(job)
    until(lambda: len(running()) == 2, 60)
    verdict(len(running()) == 2, f"two jobs ran at first, and then {len(running())} of the other two")
