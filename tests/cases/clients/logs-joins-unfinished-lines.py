#!/usr/bin/env python3
"""Four ranks print numbers with plain printf, one to a line, and go on running. The user runs `tidewater logs JOB`.

Output merges by whole lines, and "an unfinished line shows only once it or the job ends". The last line here is a number
that no rank printed, made of every rank's unfinished line, and a later `logs` takes it back. CONTROL=1 flushes.
"""
import os
import time

from rig import SCRATCH, Cluster, build, cannot_tell, until, verdict

source = SCRATCH / "numbers.c"
source.write_text(r"""
#include <stdio.h>
#include <unistd.h>
int main(int argc, char **argv) {
    for (int step = 0; step < 1000; step++) printf("%d\n", 10000 + step);
    if (argc > 1) fflush(stdout);
    sleep(600);
}
""")
program = build(source)
with Cluster(nodes=2) as cluster:
    job = cluster.detach("-n", 4, program, *(["--", "flush"] if os.environ.get("CONTROL") else []))
    if not until(lambda: cluster.call("logs", job)[1].split().count("10000") == 4, 30):
        cannot_tell("the ranks did not print")
    time.sleep(1)
    lines = cluster.call("logs", job)[1].splitlines()
false = [line for line in lines if not 10000 <= int(line) < 11000]
verdict(not false, f"the ranks print 10000 to 10999, and `logs` also shows {false}")
