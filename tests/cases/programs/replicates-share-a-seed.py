#!/usr/bin/env python3
"""Eight replicates of a simulation are submitted at once, as eight jobs of two ranks. Each rank seeds itself from the time and its process id,
as many programs do. They must draw sixteen streams, as they do on Linux."""
import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent))
from rig import SCRATCH, Cluster, build, verdict

(SCRATCH / "draw.c").write_text(r'''
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>
int main(void) { srand48(time(0) / 60 * 1000003 + getpid()); printf("%ld\n", lrand48()); }
''')
program = build(SCRATCH / "draw.c")
with Cluster(nodes=2) as cluster:
    jobs = [cluster.detach("-n", 2, program) for _ in range(8)]
    draws = {line for job in jobs for line in cluster.call("logs", "-f", job)[1].splitlines()}
verdict(len(draws) == 16, f"16 ranks drew {len(draws)} different numbers")
