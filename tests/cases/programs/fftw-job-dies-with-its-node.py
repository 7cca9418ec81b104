#!/usr/bin/env python3
"""A program plans its transforms with FFTW's default planner, which times them with rdtsc, and loses its node before its next checkpoint.
It must finish with what it prints natively. Needs Debian's libfftw3-dev."""
import pathlib
import subprocess
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent))
from rig import SCRATCH, Cluster, build, cannot_tell, until, verdict

(SCRATCH / "spectra.c").write_text(r'''
#include <fftw3.h>
#include <math.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
    for (int n = 600; n <= 4800; n += 600) {
        fftw_complex *trace = fftw_alloc_complex(n);
        fftw_plan plan = fftw_plan_dft_1d(n, trace, trace, FFTW_FORWARD, FFTW_MEASURE);
        for (int i = 0; i < n; i++) trace[i][0] = sin(i * i), trace[i][1] = 0;
        fftw_execute(plan);
        printf("%d %.3f %.3f\n", n, trace[77][0], trace[77][1]); fflush(stdout);
    }
    sleep(6); puts("done");
}
''')
program = build(SCRATCH / "spectra.c", "-lfftw3", "-lm")
with Cluster(nodes=3, cpus=1) as cluster:
    job = cluster.detach(program)
    if not until(lambda: "\n4800 " in cluster.call("logs", job)[1], 200):
        cannot_tell("the plans took too long")
    cluster.kill(cluster.listing("threads", job)[0]["node"])
    status, _, err = cluster.call("wait", job, limit=120)
    lines = cluster.call("logs", job)[1].splitlines()
right = subprocess.check_output([program], text=True).splitlines()
verdict(status == 0 and lines == right, f"status {status}, {len(lines)} lines ending in {lines[-1]!r}, and {err.strip()!r}")
