#!/usr/bin/env python3
"""A thread writes a draft, deletes it, writes a result of 30 MiB, for which storage is kept, and waits. Its node crashes, and it replays.
A second job writes until EDQUOT. The first is cancelled, and must deliver its file. With CONTROL=1 it never wrote the draft."""
import os

from rig import SCRATCH, Cluster, build, cannot_tell, until, verdict

(SCRATCH / "drafter.c").write_text(r"""
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static char bytes[1 << 20];
static long make(char *name, long mib) {
    int file = creat(name, 0644);
    long done = 0;
    while (done < mib && write(file, memset(bytes, 1, sizeof bytes), sizeof bytes) == sizeof bytes) done++;
    return close(file), done;
}
int main(int count, char **words) {
    if (atol(words[1])) make("draft", atol(words[1])), unlink("draft");
    printf("%ld\n", make("result", atol(words[2])));
    fflush(stdout);
    while (count > 3) sleep(1), fputs(".\n", stderr);
}
""")
program = build(SCRATCH / "drafter.c")
with Cluster(nodes=3, cpus=1) as cluster:
    cluster.call("tenant", "set", "default", "--max-storage", "50MiB")
    job = cluster.detach("--checkpoint-every=10m", program, "--", 0 if os.environ.get("CONTROL") else 2, 30, "stay")
    if until(lambda: cluster.call("logs", job)[1], 60) != "30\n":
        cannot_tell("the result was not accepted")
    node = cluster.listing("threads", job)[0]["node"]
    cluster.kill(node)
    cluster.start(node)
    ticks = len(cluster.call("logs", job)[2])
    if not until(lambda: len(cluster.call("logs", job)[2]) > ticks + 4, 60):
        cannot_tell("it did not recover")
    other = cluster.detach(program, "--", 0, 30)
    print("the second job gave", cluster.call("wait", other)[0], "and wrote", cluster.call("logs", other)[1].strip(), "MiB")
    cluster.call("cancel", job)
    status, _, err = cluster.call("wait", job)
    (folder := SCRATCH / "fetched").mkdir()
    fetched = cluster.call("fetch", job, cwd=folder)
sizes = {it.name: it.stat().st_size for it in folder.iterdir()}
verdict(sizes == {"result": 30 << 20}, f"the first job gave {status} ({err.strip()[-250:]}), and its fetch {fetched} and {sizes}")
