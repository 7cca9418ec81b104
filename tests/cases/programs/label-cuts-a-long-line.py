#!/usr/bin/env python3
"""A rank prints one line of 100 kB, and the end of it comes a little later. Lines of up to 1 MiB are to stay whole.
Before the fix `--label` puts a newline and a second label in the middle of it."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

source = SCRATCH / "long.c"
source.write_text("""
#include <stdio.h>
#include <tidewater.h>
#include <unistd.h>
int main(void) {
    if (tw_rank() != 0) return 0;
    for (int nth = 0; nth < 10000; nth++) printf("%09d ", nth);
    fputs("ten thousand\\n", stderr);
    sleep(2);
    puts("end");
}""")
line = "".join(f"{nth:09d} " for nth in range(10000)) + "end\n"
with Cluster(nodes=2, cpus=1) as cluster:
    job = cluster.detach("-n", 2, build(source))
    if cluster.call("logs", "-f", job)[:2] != (0, line):
        cannot_tell("the line is not whole without labels either")
    status, out, _ = cluster.call("logs", "--label", job)
verdict((status, out) == (0, f"0: {line}"), f"status {status}, and the line came as {len(out.splitlines())}")
