#!/usr/bin/env python3
"""A detached static program, which lies outside the working folder, reads and executes the file that `/proc/self/exe` names.

Promise: that link leads to the program's real path, and the program goes with its job.
Trigger: the program is named through a link, and lies in a dot folder of the user's home, where nothing is sent unasked.
"""

import os

from rig import SCRATCH, Cluster, build, verdict

work, tools = SCRATCH / "work", SCRATCH / "home/.tools/bin"
work.mkdir()
tools.mkdir(parents=True)
(SCRATCH / "again.c").write_text(r"""
#include <stdio.h>
#include <string.h>
#include <unistd.h>
int main(int count, char **words) {
    char own[4096] = "", head[5] = "";
    if (readlink("/proc/self/exe", own, sizeof own - 1) < 0) return 1;
    FILE *file = fopen(own, "r");
    if (!file || fread(head, 4, 1, file) != 1) return 2;
    printf("%s %s\n", own, head + 1);
    fflush(stdout);
    if (count == 1) execl("/proc/self/exe", words[0], "link", NULL);
    else if (!strcmp(words[1], "link")) execl(own, words[0], "path", NULL);
    else return 0;
    return 3;
}
""")
program = build(SCRATCH / "again.c").rename(tools / "again").resolve()
(work / "link").symlink_to(program)
os.environ["HOME"] = str(SCRATCH / "home")
with Cluster(nodes=2, cpus=1) as cluster:
    job = cluster.call("run", "--detach", "./link", cwd=work)[1].strip()
    status, _, err = cluster.call("wait", job, cwd=work)
    out = cluster.call("logs", job)[1]
verdict(
    (status, out) == (0, f"{program} ELF\n" * 3),
    f"the job gave {status}, {out!r} and {err!r}",
)
