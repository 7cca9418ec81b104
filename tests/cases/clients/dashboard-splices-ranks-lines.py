#!/usr/bin/env python3
"""Four ranks print a line of results in each step, with plain printf. The user reads the job's page in the dashboard.

Output merges by whole lines, and the dashboard shows the cluster's state. The page has lines that no rank printed,
with one rank's label and another's digits, where `tidewater logs` is right. CONTROL=1 flushes after each line.
"""
import html
import os
import re
import shutil
import subprocess

from rig import SCRATCH, Cluster, build, cannot_tell, skip, verdict

chromium = shutil.which("chromium") or skip("chromium is missing")
source = SCRATCH / "steps.c"
source.write_text(r"""
#include <mpi.h>
#include <stdio.h>
int main(int argc, char **argv) {
    int rank;
    MPI_Init(0, 0);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int step = 0; step < 500; step++) {
        printf("rank %d step %d energy %d\n", rank, step, 11111111 * (rank + 1));
        if (argc > 1) fflush(stdout);
        MPI_Barrier(MPI_COMM_WORLD);
    }
    MPI_Finalize();
}
""")
program = build(source)
printed = {f"rank {rank} step {step} energy {11111111 * (rank + 1)}" for rank in range(4) for step in range(500)}
with Cluster() as cluster:
    job = cluster.detach("-n", 4, program, *(["--", "flush"] if os.environ.get("CONTROL") else []))
    if set(cluster.call("logs", "-f", job)[1].splitlines()) != printed:
        cannot_tell("`logs` is wrong too")
    page = subprocess.run([
        chromium, "--headless", "--disable-gpu", "--disable-quic", "--disable-background-networking", "--disable-component-update",
        "--disable-sync", "--no-first-run", "--no-proxy-server", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
        *(["--no-sandbox"] if os.geteuid() == 0 else []), f"--user-data-dir={SCRATCH / 'browser'}", "--ignore-certificate-errors",
        "--virtual-time-budget=5000", "--dump-dom", f"{cluster.call('dashboard')[1].strip()}&job={job}",
    ], capture_output=True, text=True, timeout=60, check=True).stdout
shown = html.unescape(re.search(r'<pre id="log"[^>]*>(.*?)</pre>', page, re.DOTALL)[1]).splitlines()
if len(shown) != len(printed):
    cannot_tell(f"the page has {len(shown)} lines")
false = [line for line in shown if line not in printed]
verdict(not false, f"the page has {len(false)} lines that no rank printed: {false[:6]}")
