#!/usr/bin/env python3
"""A job prints a line every 10 ms. A user whose round trip to the cluster takes 100 ms runs `tidewater logs JOB`, without -f.

That prints the output so far and returns; only -f keeps printing until the job ends (`help logs`). Here it follows the
job for as long as that runs, so `logs JOB | tail` hangs. CONTROL=1 leaves out the delay.
"""
import os
import time

from rig import SCRATCH, Cluster, build, verdict
from tcp_link import linked

ONE_WAY = 0 if os.environ.get("CONTROL") else float(os.environ.get("ONE_WAY", "0.05"))
source = SCRATCH / "steps.c"
source.write_text(r"""
#include <stdio.h>
#include <unistd.h>
int main(void) { for (int step = 0;; step++) { printf("step %d\n", step); fflush(stdout); usleep(10000); } }
""")
program = build(source)
with Cluster(nodes=2) as cluster:
    config = linked(cluster, lambda: lambda *_: time.sleep(ONE_WAY))
    job = cluster.detach(program)
    time.sleep(2)
    status, out, _ = cluster.call("logs", job, config=config, limit=30)
ending = "had not returned after 30 s" if status is None else f"gave {status}"
verdict(status == 0, f"`logs` of a job that had run for 2 s {ending}, with {len(out.splitlines())} lines")
