#!/usr/bin/env python3
"""A static program, `tool/solve`, looks for optional settings beside itself, by `argv[0]` and by `/proc/self/exe`.

Promise: each file has the one path that it has on your machine, and whatever you have never passes for absent.
Trigger: the job is a lone static program. CONTROL=1 gives `--with sh`, so that it has an image.
Cause: such a job's `argv[0]` was the program's base name, and its `/proc/self/exe` was a link to itself. So the first way read
the working folder's file of that name, and the second found none. The job succeeded.
"""

import os
import subprocess

from rig import SCRATCH, Cluster, build, verdict

work = SCRATCH / "work"
(work / "tool").mkdir(parents=True)
(work / "tool/settings").write_text("right")
(work / "settings").write_text("unrelated")
(SCRATCH / "solve.c").write_text(r"""
#include <libgen.h>
#include <stdio.h>
#include <unistd.h>
static void show_settings_beside(char *program) {
    char path[5000], value[99] = "default";
    snprintf(path, sizeof path, "%s/settings", dirname(program));
    FILE *file = fopen(path, "r");
    if (!file || fscanf(file, "%98s", value)) puts(value);
}
int main(int count, char **words) {
    char own[4096] = "";
    show_settings_beside(words[0]);
    if (readlink("/proc/self/exe", own, sizeof own - 1) > 0) show_settings_beside(own);
}
""")
build(SCRATCH / "solve.c").rename(work / "tool/solve")
wanted = subprocess.check_output(["tool/solve"], cwd=work, text=True)
with Cluster(nodes=2, cpus=1) as cluster:
    status, out, err = cluster.call(
        "run",
        *(["--with", "sh"] if os.environ.get("CONTROL") else []),
        "tool/solve",
        cwd=work,
    )
verdict(
    (status, out) == (0, wanted),
    f"natively it prints {wanted!r}, and run gave {status}, {out!r} and {err!r}",
)
