#!/usr/bin/env python3
"""A script runs an array on a pipe that it has inherited, and that takes a second to end. Only the last task reads it.

Each task runs to its end once, and no line of output is repeated or taken back. But once all tasks have ended, `run`
removes the array with its results, and runs all of it again. The tasks that had succeeded, and had shown and published
their draws, now show and publish others. CONTROL=1 gives `--stdin -`, so there is no second start.
"""
import os
import subprocess

from rig import BIN, SCRATCH, Cluster, build, verdict

source, shared = SCRATCH / "draw.c", SCRATCH / "shared"
source.write_text(r"""#include <stdio.h>
#include <stdlib.h>
#include <sys/random.h>
int main(void) {
    char *task = getenv("TIDEWATER_INDEX");
    unsigned draw;
    if (*task == '2') getchar();
    if (getrandom(&draw, 4, 0) != 4) return 1;
    fprintf(fopen(task, "w"), "%u", draw), fprintf(stderr, "task %s drew %u\n", task, draw);
}""")
program = build(source)
shared.mkdir()
with Cluster() as cluster:
    cluster.call("tenant", "set", "default", "--stores", shared.as_uri())
    script = f"{BIN} run {'--stdin -' if os.environ.get('CONTROL') else ''} --array 0-2 --output {shared.as_uri()} {program}; exit"
    done = subprocess.run(["bash", "-c", f"(echo a; sleep 1; echo b) | bash -c '{script}'"], cwd=SCRATCH, capture_output=True, text=True,
                          env=os.environ | {"TIDEWATER_CONFIG": str(cluster.config)}, timeout=40, check=False)
lines = [line for line in done.stderr.splitlines() if line.startswith("task 0")]
verdict(done.returncode == 0 and len(lines) == 1, f"run gave {done.returncode}, and task 0 said {lines}")
