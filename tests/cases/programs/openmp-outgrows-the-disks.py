#!/usr/bin/env python3
# Needs root.
"""Two pthreads only compute, and neither waits for the other. They use more memory than the nodes' disks can hold, so the job is run with
`--checkpoint-every never`. It must finish, as it does with one pthread. It must not wait for ever for the checkpoint of a preemption. (Needs root, for a tmpfs.)"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

source = SCRATCH / "sums.c"
source.write_text("""
#include <stdio.h>
#include <stdlib.h>
int main(int argc, char **argv) {
    unsigned long count = 16 << 20, sum = 0, *words = malloc(8 * count);
    for (unsigned long at = 0; at < count; at++) words[at] = at * 0x9e3779b97f4a7c15;
#pragma omp parallel for reduction(+ : sum) num_threads(atoi(argv[1]))
    for (unsigned long at = 0; at < count; at++)
        for (int step = 0; step < 100; step++) sum += words[at] = (words[at] ^ words[at] >> 29) * 0xbf58476d1ce4e5b9;
    printf("%lu\\n", sum);
}""")
program, cluster, disks = build(source, "-fopenmp"), Cluster(nodes=2, cpus=1), []
try:
    for disk in [cluster.folder / node for node in cluster.nodes]:
        disk.mkdir()
        if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", disk]).returncode:
            cannot_tell("cannot mount a tmpfs")
        disks.append(disk)
    with cluster:
        alone = cluster.call("run", "--checkpoint-every", "never", program, "--", 1)
        if alone[0] != 0:
            cannot_tell(f"one pthread gave {alone}")
        status, out, err = cluster.call("run", "--checkpoint-every", "never", program, "--", 2, limit=45)
finally:
    for disk in disks:
        subprocess.run(["umount", "-l", disk])
verdict((status, out) == alone[:2], f"with two pthreads the status is {status} (None is a hang), with {out!r} and {err!r}")
