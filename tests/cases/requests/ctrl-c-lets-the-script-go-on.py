#!/usr/bin/env python3
"""A user presses Ctrl-C while a bash script is in the first of two `run`s. The second reads the first one's file, and publishes.

Ctrl-C ends a script that runs any ordinary program. But `run` exits with 130 instead of dying of the signal, so bash takes the
interrupt as handled. The script starts its next job on the half-written file, publishes that over the good result, and exits
with 0. CONTROL=1 runs the first step without Tidewater.
"""
import os
import signal
import subprocess

from rig import BIN, SCRATCH, Cluster, build, cannot_tell, verdict

shared = SCRATCH / "shared"
shared.mkdir()
(shared / "count").write_text("2")
(SCRATCH / "make.c").write_text(r"""#include <stdio.h>
#include <unistd.h>
int main(void) { FILE *f = fopen("rows", "w"); fputs("a\n", f); puts("half"); fflush(0); sleep(40); fputs("b\n", f); }""")
(SCRATCH / "sum.c").write_text(r"""#include <stdio.h>
int main(void) { FILE *f = fopen("rows", "r"); int n = 0, c; while ((c = getc(f)) != EOF) n += c == '\n'; fprintf(fopen("count", "w"), "%d", n); }""")
first, second = build(SCRATCH / "make.c"), build(SCRATCH / "sum.c")
script = f"{'' if os.environ.get('CONTROL') else f'{BIN} run'} {first}\n{BIN} run --input rows --output {shared.as_uri()} {second}\n"
with Cluster() as cluster:
    cluster.call("tenant", "set", "default", "--stores", shared.as_uri())
    shell = subprocess.Popen(["bash", "-c", script], cwd=SCRATCH, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, start_new_session=True,
                             env=os.environ | {"TIDEWATER_CONFIG": str(cluster.config)},
                             preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL))  # noqa: PLW1509
    if shell.stdout.readline() != b"half\n":
        cannot_tell("the first step did not start")
    os.killpg(shell.pid, signal.SIGINT)
    status = shell.wait(30)
    jobs = [(job["name"], job["state"]) for job in cluster.listing("jobs")]
count = (shared / "count").read_text()
verdict(status != 0 and count == "2", f"after Ctrl-C the script gave {status}, the jobs are {jobs}, and the published count of 2 is {count}")
