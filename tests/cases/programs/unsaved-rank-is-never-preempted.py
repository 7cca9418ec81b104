#!/usr/bin/env python3
# Expected to fail.
# Needs root.
"""A pthread counts until another tells it to stop. Their rank is too large for the nodes' disks, and must still finish.
CONTROL=1 makes it small."""
import os
import subprocess

from rig import SCRATCH, Cluster, build, cannot_tell, verdict

(SCRATCH / "counter.c").write_text("""
#include <pthread.h>
#include <stdlib.h>
volatile unsigned long must_stop, count, *words;
void *stop(void *_) { must_stop = 1; return 0; }
int main(int argc, char **argv) {
    pthread_t other;
    words = malloc(8 * atol(argv[1]));
    for (long at = atol(argv[1]); at--;) words[at] = at * 0x9e3779b97f4a7c15;
    pthread_create(&other, 0, stop, 0);
    while (!must_stop) count++;
}""")
program, cluster, disks = build(SCRATCH / "counter.c", "-pthread"), Cluster(nodes=2), []
try:
    for disk in [cluster.folder / node for node in cluster.nodes]:
        disk.mkdir()
        if subprocess.call(["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", disk]):
            cannot_tell("cannot mount a tmpfs")
        disks.append(disk)
    with cluster:
        status = cluster.call("run", "--checkpoint-every", "never", program, "--", 1 if os.environ.get("CONTROL") else 16 << 20, limit=30)[0]
finally:
    for disk in disks:
        subprocess.call(["umount", "-l", disk])
verdict(status == 0, f"the status is {status} (None is a hang)")
