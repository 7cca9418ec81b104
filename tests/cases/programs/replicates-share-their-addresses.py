#!/usr/bin/env python3
"""Eight replicates of two ranks seed themselves from the low half of an address. As on Linux, the seeds must differ but by chance."""
from rig import SCRATCH, Cluster, build, verdict

(SCRATCH / "seeds.c").write_text(r"""
#include <stdio.h>
#include <stdlib.h>
int main(int argc, char **argv) { printf("%u %u %u\n", (unsigned)(long)&argc, (unsigned)(long)main, (unsigned)(long)malloc(1)); }
""")
program = build(SCRATCH / "seeds.c")
with Cluster(nodes=2) as cluster:
    jobs = [cluster.detach("-n", 2, program) for _ in range(8)]
    rows = [line.split() for job in jobs for line in cluster.call("logs", "-f", job)[1].splitlines()]
counts = [len(set(column)) for column in zip(*rows, strict=True)]
verdict(min(counts) >= 12, f"16 ranks drew so many different seeds from their stacks, code and heaps: {counts}")
