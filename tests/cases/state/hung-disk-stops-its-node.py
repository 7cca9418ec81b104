#!/usr/bin/env python3
"""A node's disk hangs, in creating files as well as in writing them, as a frozen file system does. Then a new job is given to that node. A thread on another
node, which keeps its second copy there, must still finish. With the argument `control`, there is no new job."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

(SCRATCH / "creating.c").write_text("""#define _GNU_SOURCE
#include <fcntl.h>
#include <stdarg.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    while (flags & O_CREAT && getenv("SICK_DISK") && !access(getenv("SICK_DISK"), F_OK)) usleep(100000);
    return syscall(SYS_openat, AT_FDCWD, path, flags, va_arg(rest, int));
}""")
(SCRATCH / "empty.c").write_text("int main(void) { return 0; }")
saver, empty, shim = build(Path(__file__).with_name("saver.c")), build(SCRATCH / "empty.c"), SCRATCH / "sick_disk.so"
subprocess.run(["gcc", "-O2", "-shared", "-fPIC", Path(__file__).with_name("sick_disk.c"), SCRATCH / "creating.c", "-o", shim], check=True)
cluster = Cluster(nodes=3)
for node in cluster.nodes:
    cluster.env[node] = {"LD_PRELOAD": str(shim), "SICK_DISK": str(cluster.folder / f"{node}.sickness")}
with cluster:
    job = cluster.detach(saver, "--", 40)
    until(lambda: "saved 3" in cluster.call("logs", job)[1], 60) or cannot_tell("the job did not start")
    thread = cluster.listing("threads", job)[0]
    holder = next(it for it in thread["holders"] if it != thread["node"])
    (cluster.folder / f"{holder}.sickness").write_text("h")
    time.sleep(2)
    if not sys.argv[1:]:
        cluster.detach("-n", 6, "--checkpoint-every", "never", empty)
    status = cluster.call("wait", job, limit=75)[0]
    nodes = {it["name"]: it["state"] for it in cluster.listing("nodes")}
    verdict(status == 0, f"the disk of {holder} hangs; the job on {thread['node']} has status {status}, and the nodes are {nodes}")
